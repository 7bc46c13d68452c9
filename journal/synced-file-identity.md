# The identity of a synced file

**Problem.** In 0.3.0 a synced file had three identities: the upload compared path and hash, the node compared path, name and hash, and the deletion compared person, directory and volume. All of them were attributes, which any client replaced. A move was an upload and a deletion. The library and stress testers lost or kept files in twelve ways.

## Where the identity is stored

| Option | Result |
|---|---|
| A state file on the computer | Rejected: it is lost with the computer, and a read-only drive cannot hold it |
| Reserved attributes that an update keeps | Rejected: they count towards OpenAI's 16, and a client cannot write back what it read |
| One owner for each file, and a copy for each directory | Rejected: two colleagues who sync one share, or a move to a new computer, would double the matter and every search result |
| A list of sources in the manifest | Chosen. A file stays until its last source is removed |

A source has the person, the directory, the path and the evidence below. The node checks only that a person changes their own sources, that all have one path, and that a deletion removes the last one.
A move is an update of the only source, and keeps the ID. The attributes of 0.3.0 are read as a source, which the first run rewrites. The new client skips 0.3.0 nodes, which would drop the field.

A file that is dropped on the page after its sync still follows its directory. Keeping it was the other option, but then each such drop leaves an outdated contract searchable. A file that was there first is never deleted.

## The evidence for a deletion

1. **The volume** of the file's own subdirectory: the computer, the file system's UUID, and the drive's serial number, the loop device's image or the share's address. The last three separate clones and NFS exports.
2. **The anchor**: the inode number and birth time of the nearest mount point, link target or root. Another directory of the same drive differs in it. So does a restored copy, which is why `--prune` overrides it.
3. **The medium**: the serial numbers below the volume, or the inode of its image. Without either, or for a removable medium, it is the current attachment or FUSE mount ([why](bugs/sync-of-a-clone-or-fuse-mount.md)).
4. **A remaining file** of the same run of syncs, as in 0.3.0.

A majority of common files in place of the anchor was rejected, since two copies of one directory pass it. Whatever fails a check is kept and named.

## Costs and limits

- The first run after the upgrade updates each file once, without an upload. A file on a submount, on a file system without an ID or on a drive other than the system's that changed before that run is kept and named.
- After a move to another drive or computer, versions that were synced before it must be deleted in the matter. A takeover would delete files that the first drive still has.
- A rename rebuilds the file's search shard and its stored context.
- A clone that is written over its original cannot be told from it ([why](bugs/clones-with-one-identifier.md)).
- An attribute update through a 0.3.0 node drops a file's sources. The sync then names the file once it differs.

`tests/library/test_sync_histories.py` checks random histories. 15 seeds of 70 steps passed; CI runs 3.
