# K765 and K770: second copies and eviction disagreed about space

Both were found by an independent tester.

**K765.** A summit that was 55% free made no second copy in an ocean outage, and one destroyed host at each site then lost saved files.
`compute_spare_bytes` added the space for a burst to every limit of two reserves or more. An evicting summit has exactly two reserves and a burst free, so it was
always below the limit for copies.

**K770.** No eviction started while any second copy was left, and those went 16 at a time. With 1,500 copies of 1 kB the summit refused the camera for a minute.

**Fix.** `storage/space.py` defines every limit as a `SpaceLimit`, in which the burst is a field. Second copies are now of two kinds:

- An *essential* copy is the only one that is known. At the summit it is made above 3.5 reserves and released below three, without the burst and without a fraction of the capacity.
  A summit of 10 TB evicts at 7% free, so the 15% of the other sites would have excluded it too.
- An *inessential* copy is one that a preceding site had when it was last heard, or one from before release 0.5.0. It keeps the old limits, so it goes before any eviction.
  It is also released when an essential copy lacks space. The set is stored, because after a restart in an outage every old image looked new.

The evictor frees what the planned releases do not, and waits only if they cover its shortage. Releases run in a window by load, so 512 small objects at a time.
An image that does not fit no longer holds up the copies of smaller ones.

**Rejected.** Removing only the burst leaves a large summit without copies, and lets old images take the space in an outage. Fixed higher limits for inessential copies would have
ended them at an archive with 20% free.

**Wrong guess.** The first evictor compared the releases with its shortage only when a round was due. A relay drops its claim before the space is free, so the evictor also keeps its delay of a second after a covering plan.

**Cost.** A summit that holds the only second copies, because `main` and the archives have one host each, keeps fewer old images. In an outage, essential copies use the space for a burst until the camera needs it.

**Tests.** `tests/storage/test_space_limits.py` checks the order of the limits for each role, from 1 MB to 1 PB. `tests/simulation/test_second_copies.py` has the schedules.
It replaces `test_second_copies_go_before_the_summit_evicts_for_a_burst`, which required the behavior of K765 and K770, with one test for each kind of copy.

One of them then showed a summit that evicted everything: the space for a burst followed the sum of unequal capacities, which the smaller relay could never free. It now follows the smallest relay.

## The tester's case needs a replacement

It asserts that the summit is over 45% free 70 s into the outage. The summit now also copies the old images whose copy at the archive it had yet to see when the links were cut: five in one run.
So three runs had 47%, 45% and 50% free, and the second stopped at that precondition. The replacement measures when the image is saved (55%), and requires every old file to survive too:

```diff
@@ -55,3 +55,2 @@
         cluster.log("saved")
-        await asyncio.sleep(70)
         free_fractions = [round(measure_free_fraction(cluster, f"summit-relay-{index}"), 2) for index in range(2)]
@@ -59,2 +58,3 @@
         assert min(free_fractions) > 0.45, "the summit must have over four reserves (40%) free"
+        await asyncio.sleep(70)
 
@@ -63,2 +63,4 @@
             cluster.erase_disks(relay)
+        surviving_files = {key for site in harness.SITES for key in cluster.list_stored_files(site)}
+        assert len(surviving_files) == old_file_count + FILE_COUNT, "a file of an old or the new image is lost"
         await cluster.control_nodes("start", *DESTROYED_RELAYS)
```
