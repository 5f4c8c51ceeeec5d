# K85: Wrong forecasts and messages

**Found by.** An independent tester.

**Symptom.** A full site had a drain time. With paused gateways, the dashboard said "No alerts yet", and a search blamed its
server. Small sizes were "0 MB", and `detectors_lost` counted repaired detectors.

**Cause.** Forwarded bytes counted as stored. The page had one text for an empty list, and timed out before its server. Sizes
were rounded to megabytes. A loss counted in full until all of it was repaired.

**Fix.** A full site drains only by what it stores. The page and the server name silent gateways. Sizes have six significant
digits, and repaired files are subtracted. The example of a partly repaired loss is a file that still lacks its alerts.

**Test.** `tests/dashboard/test_estimates.py`, `tests/health/test_model.py` and `tests/health/test_hidden_faults.py`.

**Cost.** A summary stores only the first detector's reason, so a substituted example has none. `status IMAGE_ID` lists them.
