# A closing terminal ended file conversions

**Found by** the keys' tester. SIGHUP to a node's process group failed each running conversion with `internal_error` and the advice to check the converter's installation, also under `nohup`.

**Cause.** The converter was in the node's process group. The first test sent the signal only to the node.

**Fix.** `ChildProcess` gives each child its own process group. A converter still ends with its parent, and a schema trial at its CPU limit.

**Cost.** Ctrl-Z does not suspend a command's converter.

**Test.** `test_conversion_ends_normally_after_a_hangup_of_the_process_group` in `tests/api/test_hangup.py`.
