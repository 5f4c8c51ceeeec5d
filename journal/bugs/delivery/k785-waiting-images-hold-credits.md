# K785, K786: images that could make no progress held the credits

**Found by** an independent tester, with an instrument whose pipeline no site had installed.

**Symptom.** A healthy instrument missed half of its deadlines, with latencies of up to 44 s (K785). Behind 400 waiting images, a late image and a withdrawal waited about two minutes (K786).
Images that waited for an attestation did the same.

**Causes.** An image kept its credit for 60 s, whatever it waited for. The fresh queue stopped at the first instrument without room, and so did the summit relays' queue of pushes. Late images were opened in
the order of their sequence numbers. An expired image stayed open, so the open images grew by a window each minute.

**Fix.** An image has a `WaitCause`, and then holds no credit. Of each cause 128 late images stay open, and the others are suspended. They are retried every 30 s, or when an open one moves.
Queues pass over an instrument without room. Late images go through a fair queue, which knows the 64 oldest, and 64 recent ones of each instrument. The files of four of those pass another instrument's backlog ([K506](k506-short-deadlines-served-last.md)).

| Rejected option | Reason |
| --- | --- |
| A set of late sequence numbers for each instrument | Interleaved instruments need a range for each image. |
| Leave every waiting image open | The scans of the open images would grow with the backlog. |
| Never open an image whose pipeline is absent | Only the checked reference shows whether it needs a pipeline. |

Suspension would have restarted the 600 s for which an image waits for an unknown reference, so the queue keeps earlier values of the suspended set.

**Result,** on a busy machine: the healthy instrument's 50 images took 0.5 to 1.3 s, and the late image and the withdrawal 0.9 s each.

**Test.** `tests/simulation/test_waiting_images.py`, and the last three of `tests/protocol/test_flow_control.py`.

**Cost.** A suspended image may wait 30 s longer than its cause lasts, and its status names no reference that it waits for. After a restart, late images of different instruments are opened oldest first.
