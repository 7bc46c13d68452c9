# A member did not start without its initial calibration file

**Found by** the operator's tester. The file of `init --calibration-file` is in no backup, and the cluster ignores it after the first start, but a node failed if it was gone.

**Cause.** The options were parsed, which reads the file, before anything knew that they no longer apply.

**Fix.** A node that already has members skips a missing file.

**Test.** `test_member_starts_without_its_initial_calibration_file` in `tests/operations/test_restarts.py`.
