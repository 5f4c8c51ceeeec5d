# K810 to K812, K821: Other pipelines' results ignored what the relay knew

**Found by.** Independent testers.

**Symptom.** An external program's alerts kept the science image's pointing error, and with `reference_x` were off by the whole offset (K810). Their magnitudes ignored the transparency (K811).
Undefined pixels and sky outside the reference counted as searched (K812). The guide's first filter dropped every alert of the Source Extractor example, which also discarded blends (K821).

**Cause.** The registration, the flux scale and the searched area were results of the built-in pipeline. The relay registered `{reference_image}`, kept only its pixels, and sent
coordinates of that image through the stored reference's WCS.

**Fix.** After every pipeline but the built-in one, the relay reads the pair again and runs the built-in's own measurements on it (`measure_relation`). They fill the fields that the pipeline
omitted, fields that describe a registered reference are converted to the stored one, and the searched areas are intersected. A failed registration is a warning.

| Option | Outcome |
| --- | --- |
| Keep the match from `{reference_image}` | Covers neither programs that take `{reference}` nor plug-ins that register by themselves. |
| Use the match's flux scale | It is that of the stars' cores, and zero points refer to total fluxes. The built-in pipeline corrects that only after its subtraction. |
| Measure again after the run | Chosen. It is one path for every pipeline, which may also have overwritten its pixels. |

**Wrong guess.** The map of clouds seemed reusable as it was, but it starts from the built-in's `reference_flux`. For other pipelines the stars are always scanned.

Keeping every blend in the example gave a false alert beside a bright star when the seeing changed, which an existing test caught. A fifth of the neighbors' flux in its threshold then hid a bright source 12 pixels from a star (K1055), so that share now falls with the fourth power of the distance.

**Faults of the first fix,** found by an independent tester. K1053: the cloud map read the difference before the sky levels were matched, so a darker sky invented clouds and a brighter one hid them;
every test had equal skies. K1051: after a failed registration, as under an opaque cloud, all defined pixels counted as searched; now none does. K1052: a plug-in's mask replaced the relay's; they are now united.

**Cost.** A plug-in or program costs about one built-in subtraction more for each extension. Its alerts' values change, and a batch that 0.7.0 computed with one cannot be recomputed to the same bytes.

**Tests.** `tests/pipeline/test_external_calibration.py`. All failed first.
