# K148: files stay on a slow link although a fast one is up

**Found by** an independent tester, as lead L9. **This bug is open.**

**Symptom.** With `summit-base` limited to 10 Mb/s in the proxy emulator and a healthy `summit-main` link, two 60 MB images took 55 s and 53 s. That is about their
transfer time on the slow link, so a lower rate would miss the deadline.

**Cause.** Routes follow the minimum spanning tree of the live links by configured cost. A slow link is live.

**Fix.** None was attempted. All nodes must compute the same tree, so a link's slowness would have to become part of the shared link state, and an avoided link would need probes.

**Test.** An expected failure in `tests/transport/test_routing.py`.
