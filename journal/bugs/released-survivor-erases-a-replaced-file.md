# A survivor erased an archived file that release 0.3.0 replaced

**Found by** the operator's tester, in two loads during an upgrade. After the merge of one survivor, a matter had no version of some files. All survivors together gave the right ones.

**Cause.** Release 0.3.0 has no `replaced_by`, and ignores it. Its `sync` uploads the new version and deletes the earlier one. A survivor of four or more nodes has every marker, but can lack the new version's records.
A replacement and a deletion then leave the survivor with the same state, so no rule is right for both.

| Option | Result |
|---|---|
| The rule [for tables and checklists](released-survivor-erased-edited-objects.md) for every file | It would bring back every file that was deleted since the backup, also under this release |
| Find the upload in the change log | The log has 64 lines for each node and no path. That `sync` uploads everything before it deletes anything, so the deletions displace the uploads |
| That rule for synced files, and only for markers of 0.3.0 | Chosen. Only `sync` replaced files, and its next run corrects either outcome |

**Fix.** This release appends a flag to the marker of a deleted blob, so a marker with neither that nor a successor is from 0.3.0. If the inputs can lack later records, such a marker does not erase a synced file,
unless its matter has a later file of that directory with the same path or bytes. The command names each file that it keeps. A merge of all survivors, or `sync`, then removes the outdated version.

**What the tester of this fix found.** The first version compared only relative paths, so a second synced directory's file counted as the later version. It also took the empty list of sources, which any update of attributes writes, for a source, so a deleted file that was never synced returned (`UnflaggedMarkerKeepsOnlyTheLastVersionOfASyncedFile`).

**Cost.** A synced file that was deleted through a node of 0.3.0 returns from such inputs, with a warning. That is the choice that was made for checklists: losing the only version is worse.
Each deleted blob's marker has 13 more bytes, which 0.3.0 stores and ignores. A restore holds each synced file's manifest in memory.

**Limit.** The `sync` of 0.3.0 sends a plain deletion to an upgraded node too, which flags it. A program that replaces a file by an upload and a deletion does the same. Such a marker erases the archived version.

**Tests.** `test_survivor_erases_no_replaced_file` runs the `sync` of 0.3.0, and covers a restore, a merge, and a deletion through an upgraded node. Before the fix the matter was empty.
The earlier expected failure of that name uploaded its file without a sync source, and sent `replaced_by`, which no client of 0.3.0 does. The cost has the expected failure `test_survivor_deletes_a_synced_file`.
