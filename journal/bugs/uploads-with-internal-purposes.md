# An upload with an internal purpose crashed nodes or forged a verdict

**Found by** the reviews and stress testers. A file of nested arrays with the purpose of a checklist ended every node that listed it.

**Cause.** Reviews were ordinary files, and were parsed without limits and copied recursively.

**Fix.** Internal files are in a table of their own, which no route of files uses, and uploads with those purposes get 400. Stored JSON has a limit of 32 levels and a checked shape; a file that fails is ignored.

**Cost.** A well-formed verdict that was forged under 0.3.0 cannot be told from a real one.

**Test.** `test_no_route_of_files_reaches_the_files_of_reviews` in `tests/reviews/test_review_changes.py`; `tests/backups/test_library_upgrade.py`, whose fixture has such files.
