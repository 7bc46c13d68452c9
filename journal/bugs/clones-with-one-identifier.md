# `sync` deleted files for a clone after the upgrade, or with the same serial number

**Found by** the tester of the access repairs (the upgrade), and by the developer of [the medium's identity](sync-of-a-clone-or-fuse-mount.md), who listed the others as a limit.

| Clone | Cause | Fix |
|---|---|---|
| Of a drive that 0.3.0 synced | Its source has only the file system's UUID, which counted as proof | It is proof only on the system drive or a share |
| A card in a USB reader | The serial number is the reader's | A drive that sysfs calls `removable` counts as one without a serial number |
| A partition or LVM snapshot of the same drive | Only the drive was identified | The medium includes the partition's number or the logical volume's UUID |

**Rejected.** Requiring that the directory has changed since the file was synced: any new file on the clone passes that, and FAT has no such time for its root. A marker file with the history of syncs on the drive: it would be exact for these cases, but the sync goes one way, and read-only drives cannot hold it. Distinguishing readers from USB sticks: both report `removable`, and only their product names differ.

**Cost.** On a card or USB stick, a change between two attachments leaves the old version in the matter, named. So does a change on a second drive between the last sync of 0.3.0 and the first of this release. Fixed drives, also on USB, are otherwise unaffected.

**No fix is possible** without writing to the drive for a clone that is written over its original, or for disks in an enclosure that hides their serial numbers. The computer then reads what it would read after the file's deletion, and such a deletion has to be synced.

**Tests.** `tests/library/test_sync_media.py`. Its cards, partitions and snapshots are loop devices with mock sysfs entries; no test has the real devices.
