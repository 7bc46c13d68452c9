# `ask` answered without a file that it was given

**Found by** the clients' tester. A further file with no extension or a mistyped name became a part of the question, with all files after it, and the exit status was 0.
A later tester found that a question in square brackets lost them and its commas.

**Cause.** An argument was a file only if it had an extension and existed. The question was a CLI11 option with several values, which reads `[a,b]` as a list.

**Fix.** `ParseAskArguments`. Beside a quoted question, every other argument has to be a file. In an unquoted one, a leading word with the syntax of a path is a file, and one that
merely names a file is refused as ambiguous. So is a path further inside it, which a later tester found was still taken for a word. A mistyped name with no extension before an unquoted question cannot be told from a word. Requiring quotation marks would have closed that too, and broken the documented use.

**Tests.** `test_ask_reads_a_file_of_any_name` and the three after it, in `tests/clients/test_command_line.py`.
