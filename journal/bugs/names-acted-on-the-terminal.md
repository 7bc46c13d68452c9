# `seqsplit audit` printed a name's terminal controls

**Found by** the stress tester, with U+009B and U+202E in a matter's name.

**Cause.** Each command had to clean its own output. `ask` removed only ASCII controls, `audit` relied on JSON's escapes, and `compare`, `check`, `sync` and every error message printed text as it was.

**Fix.** `main` replaces `stdout` and `stderr` with streams that write each control character and bidirectional override as `\uXXXX`. In JSON output that is the same value. The function of `ask` is deleted.

**Cost.** In plain text and CSV on standard output, such a character becomes six visible ones. A node's log is not filtered.

**Tests.** `tests/clients/test_terminal_output.py`.
