# `init` and `join` accepted a data directory that `serve` refuses

**Found by** the tester of the operators' fixes. `init` wrote the keys under `/usr/share`, and printed a command that then failed.

**Cause.** Only `serve` checked [what the converter can read](converter-reads-usr-local.md).

**Fix.** The check is where all three open the data directory.

**Cost.** None.

**Tests.** `test_setup_refuses_a_data_directory_that_the_converter_can_read`.
