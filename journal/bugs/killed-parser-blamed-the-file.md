# A killed parser reported a damaged file

**Cause.** Any end of the parser without a result counted as a crash on its input.

**Fix.** SIGKILL comes from outside, as from the kernel's OOM killer, so it gives a server error that names the signal. Other signals still mean a damaged file.

**Test.** `test_converter_distinguishes_a_crashed_parser_from_a_killed_one`.
