# K706: an emptied ledger raised a critical alarm for published images

Seen on separate machines, 40 s after a summit ledger started with an empty disk: `polaris status` said "No batch for 49 images past the deadline", and that 13,040 were unprocessed. All had their batches.

A replica was ready once it had every manifest, and operators ask the first ready one. It had 16,236 of 29,203 batches by then. Most of the others counted as published, because peers had advertised their sequence numbers.
The 49 were from the seconds of a summit host's death. Presumably their batches name another manifest of the same image, which only the batch itself shows.

A replica with siblings is now ready when it also has the batches that peers had advertised at the moment when its manifests were complete. The set only shrinks, so a steady load cannot keep it waiting.
Requiring that it lack no advertised batch at all would never hold at 22 a second.

**A single ledger** had the same alarm, which the simulator showed for 0.4 to 0.5 s after an empty start: it read the manifests from its relays before any peer had advertised their batches.
Its status now counts no sealed image as overdue in its first 10 s, nor while it has not recovered and is fetching batches from a reachable site. The other sites still report a real one.
`tests/health/test_image_counts.py` shows it.
