# K476: One camera's clock set the age of another camera's image (fixed)

**Found by.** A review. A declaration without a clock comparison, as from an HTTP client, was aged by the camera that had declared last. If that one was an hour ahead,
the image was late from its start; if it was behind, a late image counted as on time. Restarted nodes and a late batch's recorded latency had the same fault.

**Fix.** A sample names its instrument, and applies only to that one. Without a sample a node uses its wall clock. Release 0.6.0 ignores the added field.

**Rejected.** Advertising every instrument's sample: 1,250 of them in each advertisement. Ages travel with manifests and batches, so the newest sample is enough.

**Tests.** `tests/ledger/test_readout_records.py::test_age_of_a_declaration_without_a_sample_ignores_the_clock_of_another_instrument`, `tests/model/test_camera_clock.py`.
