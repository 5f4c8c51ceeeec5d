# K923, K924: Cameras and edge sites got private data (edge sites fixed, cameras in part)

**Found by.** A review of the documented limits.

**K923.** Every edge gateway stored every private batch, and could request any cutout, although its host may belong to another institution. Now `sites.NAME.programs` lists what an edge site serves.
The sender omits the other private epochs from advertisements and transfers. It checks a cutout request against its own stored batch, because the edge states the task.
Ledgers refuse an edge gateway's listings, and omit those images from its pending ones. Our first version missed that, and would also have made every history there incomplete.
A member's token would silently lack batches at such an edge, so it gets 503 there. Batches that were recorded as public still go to every edge, because cursor sketches count on them.
An edge keeps what it stored under 0.7.0 until its data directory is emptied.

**K924.** A camera's certificate showed the alert count, problems and supplementary images of any private image. Statuses, waits and abandonments now omit those, and a private supplementary image appears absent.

**Open (K925).** A camera still sees the labels and file names of a private image whose ID it knows. All cameras share one certificate, and each must follow its own images. Requiring the submission ID fails,
because that of a keyed image derives from the key, and a conflicting declaration must name it. A fix needs a certificate for each camera.

**Tests.** `test_edge_site_gets_only_the_programs_that_it_serves` and `test_camera_gets_nothing_about_private_alerts` in `tests/programs/test_cluster.py`.
