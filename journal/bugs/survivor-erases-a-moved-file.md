# A survivor erases an archived file that was moved after the backup

**Found by** the operator's tester. Ten files were attached to another matter and deleted from the first. A restore of the archive with one survivor of six had 9 or 10 of them in neither matter, with one warning. `sync` does the same to a file that is renamed and edited.

**Cause.** The survivor has every marker, but only some records. The deletion is a person's, so it applies, and the new copy was only on lost machines.

| Option | Result |
|---|---|
| The marker names the copy as its successor | Each deletion would have to search all matters. The file would return in the matter from which a person removed it, perhaps because its members must not read it |
| Store the archived bytes under the copy's matter | The right result, but the survivor can lack every trace of the copy, and a record's ID covers its owner, so all would be rewritten |
| Name each such file | Built. It is no fix, but the archive still has the file, and the admin now knows |

The first two were examined and not built at first. [Both were built later](../moves-in-a-restore.md), and the warning remains for the markers of release 0.3.1.

**Cost.** A restore or merge with such a survivor prints a line for each file that was deleted after the backup, moved or not. A merge whose batch is repeated after a node's failure can omit lines.

**Limit.** Its tester found that nothing is named if the move ends with the deletion of the first matter, which writes no marker for each file. Nor is a file that was replaced and then moved.
