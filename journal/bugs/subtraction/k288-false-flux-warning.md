# K288: Stars with wings got a false warning about their fluxes

**Found by.** An independent tester, as a lead.

**Symptom.** A Moffat star that vanished from a reference with worse seeing had the right flux, and the batch said that it may be too bright by a factor of 1.2 to 1.4.

**Cause.** A profile with wings has a sharper core than its Gaussian. Since K234, the correction compared an alert with the profile's own sources, but the warning
still compared it with the Gaussian.

**Failed attempt.** Using the same comparison for both also removed true warnings (K315), so it was undone.

**Cost.** None, because no fix is in place.

**Test.** `tests/pipeline/test_known_limits.py::test_vanished_moffat_star_has_no_flux_warning`, which is expected to fail.

**Since the variance model** (`../../decisions/variance-model.md`), which replaces the code above. Fixed. Alerts and stars are measured in the same way, and the
warning is gone.
