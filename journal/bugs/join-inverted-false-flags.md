# A repeated `join` switched TLS off

**Found by** the operator's tester. With `plain_http = false` in the configuration, a second `join` rewrote the file with `true`. `lend_only = false` likewise
took a machine out of the storage set.

**Cause.** A flag was written as `true` whenever it had a value, and that value could be "false".

**Fix.** The file gets the value that the parser gives the flag.

**Test.** `test_repeated_join_keeps_flags_that_are_false` in `tests/operations/test_restarts.py`.
