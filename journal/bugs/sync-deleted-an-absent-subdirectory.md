# `sync` deleted the files of a replaced subdirectory or an unplugged drive

**Found by** the clients' tester. A subdirectory was moved away and created again with one file, or replaced by a restored copy, and the next sync deleted the files that it lacked. With `--prune`, it deleted those of a drive whose mount point an automounter had removed.

**Cause.** Any current file, also one that had just been uploaded, showed that its subdirectory was present. A source did not say whether its anchor was a link or a mount point.

**Fix.** A source has the inode and birth time of its own subdirectory, and a file that another one lacks is kept and named until `--prune`. It also says whether its anchor is a mount point, whose absence deletes nothing.

**What the tester of this fix found.** A FUSE file system can have neither stable inodes nor birth times. A subdirectory there has a random ID, which it keeps as long as it has a synced file (`test_new_subdirectory_of_a_fuse_mount_deletes_nothing`). A link on an unplugged drive counted as removed, so any anchor below a mount point now counts as that does, also if it was removed on purpose.

**Rejected.** Treating each subdirectory as an anchor: tools that write a tree again would then add a version of each changed file.

**Cost.** About 60 bytes in each source. The files of a drive that is removed for good must be deleted in the matter.

**Limit.** A file that vanished before the first sync with this release has neither field.

**Tests.** `test_new_subdirectory_at_the_same_path_deletes_only_with_prune` and `test_prune_keeps_the_files_of_a_drive_whose_mount_point_is_removed`.

**What the tester of those repairs found.** On FUSE, a new subdirectory with files only in its own subdirectories had no derived ID, so the earlier one's files were deleted. A missing ID now differs from a stored one.
That costs a deletion: if a subdirectory there loses all its own files, or its others are renamed, they are kept and named until `--prune`.
And `--prune` keeps the files of a removed link on a mounted subdirectory, because their source names only the innermost anchor. That is a regression to the safe side, with an expected failure.
