# Small matters filled the search index

**Found by** the stress tester: 260 matters of one sentence took 29 MB, and every further search got 503.

**Cause.** Each matter had a SQLite database, of over 128 KiB.

**Fix.** A shard is a list of strings until that is larger than an empty database. The same matters take 0.3 MB.

**Cost.** Such a shard is scanned for each term. A full index still evicts nothing.

**Test.** `IndexesManySmallMattersInLittleMemory`.
