# K148: files stay on a slow link although a fast one is up

**Found by** an independent tester, as lead L9.

**Symptom.** With `summit-base` limited to 10 Mb/s in the proxy emulator and a healthy `summit-main` link, two 60 MB images took 55 s and 53 s. That is about their
transfer time on the slow link, so a lower rate would miss the deadline.

**Cause.** Routes follow the minimum spanning tree of the live links by configured cost. A slow link is live.

**Fix.** A summit relay also pushes a fresh file over the bypass once its push down the tree has lasted 10 s. We rejected a tree that follows measured rates: all nodes must
compute the same one, and an avoided link would need probes.

**Test.** `tests/simulation/test_slow_link.py`. It replaces an expected failure that required another tree, and requires the batches on time instead, with the same
size and rates (60 MB, 0.5 and 100 MB/s).

**Cost.** Such a file travels twice. Late images, references and the votes of the commit stay on the slow link.
