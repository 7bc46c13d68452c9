# A paused node finished a replacement after its successor was gone

**Found by** the history tester. A node paused during `DELETE X?replaced_by=Y`. Through another node, Y was deleted, or replaced by X, and X still downloaded. When the node resumed, X was erased too. The window was tens of milliseconds, or 4 s just after another node's loss.

**Cause.** The successor was checked once, several confirmed changes before the manifest that names it. A deletion takes no lock, a paused node's locks are taken over, and a successor with a marker counts as stored.

This fix was not enough, and [an ordered change has replaced it](../ordered-deletions.md), with its tests.

**First fix.** `WriteReplacement` lists the successor immediately before that manifest, and the request gets 409 if it is erased or replaced. If over 2 s of cluster time pass until the manifest is stored, it lists the successor again, and deletes the manifest if the successor is erased or names this file. A shorter overlap is a concurrent deletion, which follows the replacement, as before.

**What remained.** The window is now the write of one manifest, a few milliseconds. A node that is killed there with the only copy of the manifest, or that resumes and cannot delete it before another node erases the file, can still apply the replacement late. No test reaches that window with the unchanged program.

**Rejected.** One ordered change that checks the successor's marker would close the window, but every deletion would need a Paxos slot, and a backup's hold still needs the manifest. Deferring the erasure while the write is logged would let a file return whose successor was replaced in turn. Deleting the manifest after every overlap could answer 409 for a file that another node is already erasing.

**Failed attempt.** The first version compared the successor with the result of its update. The tester of the fix paused the node inside that update during a backup's hold, so that result already named this file, and both versions were hidden. The successor is now also compared with the table in which it was current.

**Failed run.** The finder's control failed once. Its shell had exited, so the paused node got SIGHUP and resumed at once, and the replacement and the deletion ran simultaneously.

**Cost.** One list and two local reads for each replacement.

**Tests.** `BlobReplacementTest`. With a plain write of the manifest, as before, four of its tests fail, and one more failed with the first version. The finder's script passes.
