# The nightly backup succeeded into an unmounted directory

**Found by** the stress tester. With the share's mount absent, the unit wrote the archive to the node's own disk, and `doctor` called it fresh.

**Cause.** Nothing knew that the directory is meant to be a mount point.

| Option | Result |
|---|---|
| `RequiresMountsFor=` | It cannot read `BACKUP_DIRECTORY`, so it would be a step of the set-up, and cover no manual backup |
| Refuse every directory on the root file system | The default, `/var/backups`, is one, and other tools can copy from there |
| **Refuse a path under a mount point of `/etc/fstab` or of an earlier backup that is not mounted** | Chosen. The first covers the first night, and the second any other way of mounting |

**Fix.** The report of the last backup carries the mount points by machine, also across backups to other places. Nodes name their root and data file systems, so the report also says whether the archive is on one, and `doctor` warns.

**Regression.** The core tester found that the first fix resolved every mount point of `/etc/fstab`, so an unrelated share whose server was off blocked the backup without a timeout.
Entries are now resolved one component at a time, and dropped before they enter a mount that is not on the archive's path. Skipping only the entries that are mounted would still block on a nested entry or a symbolic link.
An entry that reaches the archive's directory only through a link on an unrelated mount is no longer recognized. Tests: `test_backup_accesses_no_unrelated_mount_of_fstab` and `test_first_backup_fails_if_fstab_names_an_absent_mount_by_a_symlink`.

**Limits.** A first backup into a directory that was never mounted and is not in `/etc/fstab` only gets the warning. A report through nodes of 0.3.0 drops the list.

**Tests.** `test_backup_fails_if_the_mount_of_an_earlier_backup_is_absent` and `test_first_backup_fails_if_a_mount_of_fstab_is_absent`.

**Not reproduced.** From the code, two machines whose backups overlap overwrite each other's remembered mount points, because each reads the list at its start and writes it at its end.
