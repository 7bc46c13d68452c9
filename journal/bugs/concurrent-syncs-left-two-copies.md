# Concurrent syncs left two copies at one path

**Found by** a review of the code, for two directories that move equal files to one path at the same time. The clients' tester found it for uploads, where 0.3.0 did not have it: two people who synced one share stored 8 to 24 of 30 files twice. With the fix, five runs each of two and of three such syncs left no duplicate.

**Cause.** Each sync planned before the other wrote, and afterwards preferred its own copy.

**Fix.** After its writes, a sync adds its source to the oldest equal copy that another directory has at that path, and then removes its own. The later of two syncs always sees both copies. If both do, the deletion of a copy that has just got the other's source is refused, and that sync plans again. Removing only its source, as for other files, would let the two exchange their copies.

**Rejected.** A lock for each move, which costs two more ordered changes. Merging all duplicates at each sync: it would delete IDs and attributes that have been in use.

**Limit.** A sync that is killed between its write and its next list leaves both copies, as can three simultaneous ones. Both are tracked, and deleted with their files.

**Test.** `test_syncs_that_move_equal_files_to_one_path_leave_one_copy`, in each order.
