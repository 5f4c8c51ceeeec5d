# K789: a selection failed among 1,000 images of one readout time

**Found by** an independent tester, with an array of 1,010 cameras on one trigger.

**Cause.** Pages of 1,000 overlap by their last readout time, so the gateway read one page 100 times and then blamed the time range.

**Fix.** A page that makes no progress doubles, up to the ledger's limit of 10,000, beyond which the error names the readout time. The pages of the ledger and of the gateway could also end at
different images of one time, which listed a published image as pending. Such an image is now looked up by its ID.

**Test.** `tests/search/test_equal_readout_times.py`.
