# A move is not a deletion

**Problem.** A restore from an archive and one survivor of five nodes lost 17 of 24 archived files that had been attached to another matter and deleted from the first. The archive alone restored all 24.
Every node has every marker, but only three have each record. So the survivor had each deletion, and mostly not the copy. A [warning](bugs/survivor-erases-a-moved-file.md) named the files, and kept none.

**The kind.** A file can leave its matter in five ways without anybody wanting its content gone: an attachment and a deletion; an upload of equal bytes and a deletion; either of them ended by the deletion of the whole first matter;
an edit and then a move; a rename and an edit that `sync` sees at once.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What shows a move | Nothing: keep every file whose marker is uncertain. That undoes real deletions. An entry for each attachment: the SDK attaches every upload, and equal bytes under another ID would be missed | The deletion searches the tables in memory for the newest file with equal bytes, and its marker names that. The deletion of that copy names the next, so one name leads to all |
| Where the file returns | In the first matter, as a replaced version does. That was written first. It undoes a removal whose purpose can be that the members must not read the file, and an erased matter has no place for it | In the copy's matter, as a *substitute*: the earlier blob's records under a new blob ID. Its manifest names the lost copy as its successor, so it disappears when a later merge brings that |
| A version before an edit and a move | A substitute: the second matter's members would get a draft that they never had | It stays in the first matter |
| A rename with an edit | Pairing by similar text, where each miss is a loss. Naming all new files: 1,000 renames would make 1,000 markers of 1,000 names. Doubting every deletion by `sync`, or each after any addition | `sync` states that a deletion can be a rename if its directory has a new path at the same time. The file then stays until the inputs are complete, or until the next `sync` deletes it again |
| How `sync` knows after an interruption | State in the process | The new file's source has a vanished path as its `previous_path` |
| A matter's deletion | Leaving the matter undeleted, with its conversations and other files | It first deletes the files that have a later copy, with such markers |

A marker counts as before if the inputs are complete up to its time. The marker of a move that neither applies nor has a substitute is not stored, so that a later merge decides again.

## Results

| 24 archived files, moved to another matter; the archive and one survivor of five; one run each | In neither matter | In the second matter |
|---|---|---|
| With only the warning | 17 | 7 |
| With markers and substitutes | 0 | 24 |

## Costs and limits

- A deletion reads every matter's table. Each node has those in memory for its search index, except just after its start.
- A substitute has the first file's ID and name, and no attributes. If two people had equal files under different names, one can so see the other's name. It is a second copy of the bytes if the real one arrives, until a node erases it.
- A file that `sync` deletes in the same pass as it adds another returns with a warning, until the next `sync`.
- A marker of release 0.3.1 names nothing, and still gives only the warning.
- A version that was edited and moved, and whose first matter was then deleted, has no place to return to. A warning names it.
- A new version that is uploaded without `replaced_by` is unrelated to the deleted one.

**Tests.** `tests/backups/test_moved_files.py` runs each case as a restore and as a merge, and then merges the other nodes. `FileIndexTest` has the chains and cycles.
