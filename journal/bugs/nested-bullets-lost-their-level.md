# Nested bullets lost their level

**Found by** the clients tester.

**Symptom.** An item below "For an extra fee:" read the same as one after that sub-list.

**Cause.** The Word and HTML readers wrote one bullet for every level, without indentation.

**Fix.** Each level adds two spaces.

**Still open.** `compare` ignores indentation, so it misses a change of level. Another bullet for each level would show it, but would list every nested item as changed against a PDF or a text of 0.3.0.

**Cost.** About one token for each nested item.

**Test.** `test_nested_bullets_are_indented`.
