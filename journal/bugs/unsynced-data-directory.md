# A new data directory could vanish at a power loss

**Found by** a [review of the formats](../fuzzing-and-format-review.md).

**Cause.** Files and their directory were synced, but not the entry of a new directory in its parent. A power loss soon after a node's
first start could lose the directory with every synced token.

**Fix.** `CreateDirectories` syncs the parent of each directory that it creates. The data directory, the store, the configuration's
directory and the vocabulary archive use it.

**Test.** `DataDirectoryTest` records the calls of `fsync`.
