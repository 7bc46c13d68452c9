# A faulty worker passed its audit with a job that had ended early

**Found by** the lead's run of the workers tester's script, on a host that was also compiling: a faulty worker was not excluded after 3 jobs. Three runs on the idle host passed.

**Cause.** Any equal result counted as a pass. A layer's chunk has its keys and values, so that of the first layer precedes all attention, and equals a healthy node's. A starved worker sends it, and then loses its job to a re-split.
After that pass only one job in 32 was audited. Also, no job was sampled while the incomplete one waited for its repetition, not even the one that replaced it.

**Fix.** A pass needs an equal token or an equal chunk of the last layer. A new job replaces a sample that can no longer have one. The simulator's faulty worker now computes the first layer correctly, as the real one does; before, it hid the bug.

**Wrong guesses.** That the record's deletion erased the repetition's inputs while flex work was paused: the pause holds only a source's own transfers, and 16 runs with one-token answers passed.

**Runs that did not reproduce it.** About 65, with intermittent or constant load or a starved worker. The worker mostly had the last slice, which has no result before its token, or ended its slice late.

**Reproduction.** A slow worker gets the first slice. It is starved, and the client leaves after 2 s. In one of three runs the faulty worker passed, and was not excluded after 9 jobs. With the fix, each of 9 runs excluded it at its first or second job.
The lead's run kept no log, so that it had this cause is inferred.

**Cost.** One more repetition after each job that ends early.

**Test.** `WorkerNodeTest.JobThatEndsAfterItsFirstLayerPassesNoAudit`.
