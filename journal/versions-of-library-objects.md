# Versions of files, tables and checklists

**Problem.** Testers of release 0.3.0 lost tables, checklists, verdicts and synced files in backups, restores, merges and outages. The cause was one: mutable objects are immutable files.
An edit deleted the earlier file, which nothing could tell from a person's deletion, and took its revision from whichever list the node could read.

Four rules had to hold: one order of an object's changes; replacing is not deleting; only whole objects are visible; no caller can ignore that a list is incomplete.
Nodes of 0.3.0 had to keep working beside the new ones.

## Options

Only the chosen ones were built. Sizes are estimates.

| Question | Rejected | Chosen |
|---|---|---|
| A complete list with two of six off | A head for each file in the registry: over 1 MB for 10,000 files, in a table that each upload rewrites. A digest for each owner: writes of 0.3.0 and merges would invalidate it | Commit on three machines in a cluster of five or more. Every majority has three |
| The order across restores | A field in each manifest, which data of 0.3.0 lacks | The record's `created_setting_version`, which every release stores and merges cap |
| Concurrent edits | A head that is swapped after the write: 0.3.0 would show the loser, and a backup can have a head without its file. A reservation without a lock gives 409 for edits that took effect | A revision and an expiring lock from an ordered change |
| Edits during a backup | Repeated passes over new files, which need not end under continuous edits. Markers as of the start: the parts are erased before the scan reaches them | Replaced files are hidden, and stay while a backup renews a hold |
| A survivor's markers | Merging no marker of a replacement: a deleted file's earlier versions would return | The marker names its successor |
| An identity for deletions | One conversation for all versions: an edit through 0.3.0 would erase them all. A count of deletions alone: it would erase another cluster's unrelated object with the same ID. A random ID: a retry gets another one | An incarnation ID from the restore version and that count, and one registry entry for each deleted review or checklist |
| The same for a file | A registry entry for each deletion, which can be thousands | One more marker, in restored clusters only, which a merge checks |
| A copy during a deletion | Undoing the copy afterwards, which can erase one that another request has confirmed. A lock, which costs two Paxos slots for each attachment | The copy's line in the write log |

## What failed

The first version assumed that a blob's marker is the only one. The model-based test failed on its second seed: a restored table had a manifest without its part.
A store adds a marker for each record that has moved, as after an outage, and the restore applied those while it withheld the blob's. They now have a value of their own, and are never merged.
The testers' scripts passed without that fix: they take a backup first, whose hold defers every marker.

The fixture of 0.3.0 showed that its merges limit a blob's marker to earlier clusters, so a restore of such an archive kept a manifest without parts. Restores now clear that limit.

The hold at first had to be confirmed, so a cluster of two could take no backup with one machine off. An unconfirmed one now suffices, because no file can be replaced in that state.

One repeat of the model-based test restored two versions of a synced file. Its inputs were not examined. A tester later found [a cause](bugs/backup-lost-edited-objects.md), which is fixed.
A replacement is two requests, so the test now accepts two versions of a synced file after a restore. It still requires exactly one after the merge of all directories.

A tester of the finished design found seven more bugs. They are in the files of the bugs whose fixes they concern:
[merges](bugs/merge-undid-library-changes.md), [backups](bugs/backup-lost-edited-objects.md), [outages](bugs/changes-undone-after-an-outage.md), [copies](bugs/deleted-file-survived-in-a-copy.md) and [concurrent edits](bugs/concurrent-edits-of-a-table.md).

A file was at first hidden by its successor's manifest, which [caused six bugs](bugs/replaced-file-depended-on-its-successor.md). It now says so in its own.

## What the model-based test catches

One build had a switch that disabled each mechanism, and ran the test's two seeds.

| Disabled | Result |
|---|---|
| The backup's hold | Passed at first: the backup was too short, and a survivor made up for it. The test now pauses the command after its first page, and restores the archive alone. It then failed 3 of 3 runs |
| A replacement needs a whole successor; only whole files are restored; the order of clusters; three copies at the commit | Each failed with both seeds |
| The refusal of incomplete lists | Passed, because the test stops only two nodes. `test_three_of_six_nodes_confirm_no_change_of_a_version_that_they_can_lack` fails |

## A rolling upgrade

Five nodes of 0.3.0 were upgraded in turn, with 41 random changes through all nodes after each. Every node agreed with the model after each step, until a backup's hold made the old nodes list a replaced file.
That first run failed there. A second one, which used only upgraded nodes after the backup, passed.

## Cost

- In a cluster of five or more, an upload waits for its third copy, and needs three machines with free space.
- With three stores missing or not yet restored, lists and edits get 503. They got 200 with a flag.
- A verdict takes one Paxos slot. An edit of a table, a checklist or a file's attributes takes two, and waits up to 15 s if a node failed during one.
- A replaced version stays on disk until 15 minutes after a backup. A backup that stalls for that long fails.
- Each deleted review or checklist leaves a registry entry of about 100 bytes.

## Limits

- The markers of edits that 0.3.0 made name no successor, so they are [ambiguous](bugs/released-survivor-erased-edited-objects.md).
- A node of 0.3.0 reports a table's revision without the restore version, and checks no `expected_revision`.
- A lost part is found when it is read: a file's text by each node's index, and its bytes by a download.
