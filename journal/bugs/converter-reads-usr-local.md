# The converter could read a data directory under `/usr`

**Found by** the clients' tester, by reading the code.

**Cause.** The sandbox allowed all of `/usr`.

**Fix.** It allows only the directories of libraries, shared data and fonts, and a node refuses a data directory in any path that it allows.

**Cost.** The converter loads no plug-in from `/usr/local/lib`.

**Tests.** `DeniesUsrLocal` in `sandbox_test.cc`, and `test_node_refuses_a_data_directory_that_the_converter_can_read`.
