# K635 to K637: a light curve stated limits that did not hold, and lost times

An independent tester found all three with frames rendered from sky positions. `tests/search/test_light_curve_limits.py` has the tests.

## K635: under a cloud

A source of magnitude 21 under 3.5 magnitudes of cloud in one corner had the limit 21.97. The limit was the detector's, at its typical flux scale.

The first guess was to read the transparency from `Match.flux_variation`. That surface was absent for all four clouds that were tried (1 to 3.5 magnitudes, sigma 25 to 80
of 256 pixels). With three of them the stars under the cloud became 7 to 21 negative alerts instead. The fourth had no alert, and its scatter raised the limit to 9,100 counts from about 900.

`clouds.py` therefore measures the transparency from the difference: the share that remains of the brightest star in each of 16 by 16 cells. A faded star counts only if one of its
three neighbors has faded too, and a position gets the lowest value of its three nearest stars, times any fitted surface. Below 0.5 the area is unsearched. Elsewhere the lowest
value divides the limit. The scan runs only with two or more alerts of faded sources.

An alert beside four or more connected faded stars has the flag `scale_unmeasured`, for any pipeline (`test_stars_under_a_cloud_give_no_unflagged_alert`). The first version flagged beside two, as the limits do.
In the audit's fields, where a quarter of the stars vary, that raised the flagged share from 2.6% to 30%. With four it is 5.6%. A cloud over two or three stars thus still gives unflagged alerts, as variable stars would.
`test_many_variable_stars_do_not_raise_the_threshold` had nine adjacent faded stars without a flag. It now expects flags for those, and none for nine separate ones.

### K645: a small cloud

Two adjacent faded stars were evidence that the scan never saw, so it now runs with two alerts. It is compiled, because it runs more often.

With one star or none, no rule exists. The expected pixels are the sum of each source's flux times the transparency at its position. A source of 3,000 counts under the test's 3 magnitudes
of cloud therefore gives exactly the frame of a clear sky with a source of 189, where the limit is right, and one faded star gives exactly the frame of a variable star.
A limit is thus a limit at the transparency that the stars measure. The test stays an expected failure, as the record of that edge.

## K636: at the border

The pipeline reports no peak within 1.5 pixels of the border if the images differ in offset or seeing, and a source merges with its mirror image into a peak that is nearer to it.
The footprint included that margin, and also a strip outside the reference that was narrower than 1/32 of the detector, which is 128 pixels of 4,096.

Four thin `unsearched_boxes` would have made every detector "partly searched", with four more rows in the index and four more calls of the WCS. `Footprint.searched_box`
has four fractions instead. Light curves and covered probabilities use it, so footprints on the wire have it too. A search does not warn of the margin, which every cone over a
detector's edge would include. The test of the covered probability had integrated over the whole detector; it now omits 4.1 pixels on each side, with the same tolerance.

## K637: exposures without a time

A failed detector or one without a reference had no MJD, and one such row put the whole curve into readout order. The job that reads its corners now reads its time too. A row
that still has none is sorted by its readout, alone, and no plot shows it. Listings still take the MJD from processed detectors only: with the new time,
`images --min-mjd` listed a reprocessed exposure twice.
