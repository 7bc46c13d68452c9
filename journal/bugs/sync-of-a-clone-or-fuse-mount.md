# `sync` deleted files for a clone without a serial number, or another FUSE mount

**Found by** the developer of the file identity, who listed it as a known issue. A second drive or FUSE file system at the same path made the sync delete the files that only the first had.

**Cause.** A clone has the same UUID, inode numbers and birth times, and FUSE hides all three. The absence of a serial number counted as an equal one. Encrypted and logical volumes never had one, because udev states it only for the drive below them.

| Evidence | Result |
|---|---|
| A directory's time is before the missing file's | Misses a clone that has changed too, and Windows does not update it on FAT |
| A remaining file that is newer than the missing one | The file that people edit or delete is usually the newest |
| The mount ID or device number | The kernel reuses both for the next mount |
| The serial numbers of the drives below the volume, or the inode of its image or FUSE source. Without any, the boot ID and the inode of the device's sysfs entry | Chosen |

**Fix.** Each source stores that as `medium_id`. A file whose source has another one is kept and named, also with `--prune`. An unchanged file gets the new value, so later changes within one mount are synced. The system drive has no such value, since it is part of the computer.

**Cost.** On such a volume, a change between the last sync of one attachment and the first of the next leaves the old version in the matter, and that first sync updates each file's source.

**Limits.** Clones with one serial number, such as cards in a USB reader, and an image that is overwritten in place still count as one drive. Treating all removable media as doubtful would keep every edit that is made on another computer. No test has a real drive, udev or a stacked volume.

**Tests.** `tests/library/test_sync_media.py`, with loop devices and bindfs.
