# K802, K870: the arrivals feed never listed an image as complete

**Found by** independent testers.

| ID | Trigger | Cause | Fix |
| --- | --- | --- | --- |
| K802 | A late file arrived while a relay with earlier files was down. | The line named listed files as missing, and the cursor then had every manifest. | The late manifest stays outside the cursor until the site holds those that the cursor has. `incomplete_reason` names the image. |
| K870 | A lost file was abandoned by name. | `is_complete` needed the first manifest, which the abandonment replaces. | A replaced first manifest counts. |

**Rejected** for K802: calling the image complete at once, because the consumer could not fetch the earlier files.

**Test.** `tests/simulation/test_arrivals.py`.
