# K17: A memory-mapped file was archived as zeros

Found by an independent tester. A camera mapped its file, closed the descriptor and stored the pixels later. The notice
listed a file whose pixels no site had.

**Cause.** The kernel refused the read lease, but the scanner overrode that when `/proc` showed no descriptor. The
notice compared only size and modification time.

**Fix.** A refused lease counts as a writer. NFS and SMB refuse leases without one, so there, and where no lease is
permitted, `/proc` is searched for descriptors and writable shared mappings. Before a notice, each file is hashed again
between two checks for writers.

**Cost.** One more BLAKE3 pass over each file before its upload. The pass before the notice replaces an earlier one. The
NFS branch is tested only with a simulated device list.

**Tests.**

- `tests/client/test_watch_camera_habits.py::test_file_is_not_taken_while_it_is_mapped_for_writing`
- `tests/client/test_watch_delivery.py::test_file_gets_its_notice_only_after_a_late_writer_closes_it`
