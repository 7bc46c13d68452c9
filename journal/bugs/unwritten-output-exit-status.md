# A command exited with 0 although its output was lost

**Found by** the clients' tester, with `ask > FILE` on a full disk.

**Cause.** Commands ignored the result of `fflush`. The same held for a new key that `keys create` prints only once.

**Fix.** `main` checks standard output after every command.

**Test.** `test_command_fails_if_its_output_cannot_be_written` in `tests/clients/test_command_line.py`.
