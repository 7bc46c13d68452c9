# Calibration documents outlasted the retention period

**Found by** a review of the manual, which stated it.

**Cause.** The documents are the value of a setting, and settings do not expire.

**Fix.** A node with a lease records when it first saw them, on the cluster's clock and its wall clock. When the period has passed on both, it replaces
the setting with the table in use. Erasing them as soon as the calibration completes would set no limit on a cluster that is never idle.

**Cost.** A later model, or a larger cluster, is not measured on those documents. Naming the same documents again before they expire does not restart the period.
The replacement is [ordered with admins' changes](expiry-overwrote-a-setting.md).

**Test.** `tests/models/test_calibration_document_expiry.py`.
