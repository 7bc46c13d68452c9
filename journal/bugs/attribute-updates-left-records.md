# Each update of a file's attributes left a record

**Found by** the stress tester. Every update lists all manifests of its file, so their time grew quadratically.

**Cause.** No manifest was erased, because a running backup can have passed the ID of the new one.

**Fix.** Outside a backup's hold, an update erases all but the first and the last three. Restores and merges ignore the markers of single records of a blob, so a survivor erases no archived manifest.

**Cost.** One more list and one more catalog change for each update, and a permanent marker in place of each record.

**Test.** `test_attribute_updates_leave_no_record_each`.
