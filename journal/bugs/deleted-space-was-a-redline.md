# A deleted space gave the redline warning

**Cause.** The warning depended on the presence of a deletion, but deleted white space has no notation.

**Fix.** It depends on the rendered text.

**Test.** `test_deleted_space_gives_no_redline_warning`.
