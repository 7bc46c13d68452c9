# A reader who sent `Seqsplit-Matter` could not search or compare

**Found by** the stress tester: a search, a comparison, a check and an export each got 403.

**Cause.** Every POST with the header needed the role `edit`.

**Fix.** The routes that store nothing need only `read`. Any other POST still needs `edit`, so a new route is refused by default. It has no cost.

**Test.** `test_reader_searches_and_compares_with_the_header_but_stores_nothing`.
