# A sync deleted the files of another drive with the same path

**Cause.** A directory was identified by its person, its absolute path and any one file path in common. The stored mount point was compared only between stored files.

**Fix.** Each upload has a `volume_id`: a hash of the machine ID and the file system's UUID, or its `f_fsid` without one. A sync replaces and deletes only files with its own `volume_id`, and counts the others that differ.

**Rejected.** A marker file fails on read-only drives, and is copied with the directory. A threshold of common files fails for two copies of one directory.

**Cost.** After a move to another drive or computer, obsolete files must be deleted in the matter. So must files that were synced without a `volume_id`, whose origin is unknown.

**Test.** `test_other_file_system_at_the_same_path_deletes_nothing`. No test has a second machine ID or a removable drive.
