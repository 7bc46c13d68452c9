# Directories that link to each other were read factorially often

**Found by** the stress tester: five files became 325 in `sync`, and `extract` shares the walk.

**Cause.** The walk skipped only links to an ancestor.

**Fix.** It reads each canonical path once, under the path with the fewest links. Inode numbers were rejected, since some network file systems repeat them.

**Cost.** Copies that 0.3.0 synced through a second link stay, and are named, until a run with `--prune`.

**Test.** `test_each_directory_is_read_once_and_no_recycle_bin`.
