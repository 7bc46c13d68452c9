# A survivor of release 0.3.0 erased the tables and checklists that it had edited

**Found by** the backups tester, as the part of [that loss](backup-lost-edited-objects.md) which its fix left.

**Cause.** Release 0.3.0 erased the earlier version with the marker of a deletion. A survivor has every marker, but only some records.

**Fix.** A marker is certain if the inputs have all that its cluster stored until then: an archive that started later, or the directories of all but two nodes. An archive's start is the time of its audit batches, which are in its first page.
Any other marker erases no object's last version, and no results, unless the object has a deletion entry or its steps' marker. In a merge only the cluster knows the blob, so those markers come last, and the node decides.

**Failed.** The first version lost a table in one of two runs. A store of 0.3.0 adds an ordinary marker for each erased record that had moved, so those come after the blobs' markers, without the records that the node has kept.

**Rejected.** The change log has only 64 lines and no names. The audit log's segments are records, which a survivor can lack too.

**Cost.** A checklist that 0.3.0 deleted, or a table that it deleted with `keep_records`, returns from such inputs, with a warning that names it. Losing an edited one is worse.

No rule can avoid that. A checklist's edit and its deletion give one survivor the same catalog and the same records, if it gets no copy of the new version and 64 later changes displace the log lines.

**Limit.** An archive that 0.3.0 wrote during an edit [can have neither version](released-archive-lacked-a-table-silently.md). A survivor of three nodes counts as complete, although it lags for seconds after an outage.

**Test.** `test_survivor_erases_no_edited_object`.
