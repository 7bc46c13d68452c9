# A faulty worker passed its audit with a job that had ended early

**Found by** the lead's run of the workers tester's script, on a host that was also compiling: a faulty worker was not excluded after 3 jobs. Three runs on the idle host passed.

**Cause.** Any equal result counted as a pass. A layer's chunk has its keys and values, so that of the first layer precedes all attention, and equals a healthy node's. A starved worker sends it, and then loses its job to a re-split.
After that pass only one job in 32 was audited. Also, no job was sampled while the incomplete one waited for its repetition, not even the one that replaced it.

**Fix.** A pass needs an equal token or an equal chunk of the last layer. A new job replaces a sample that can no longer have one. The simulator's faulty worker now computes the first layer correctly, as the real one does; before, it hid the bug.

**Wrong guesses.** That the record's deletion erased the repetition's inputs while flex work was paused: the pause holds only a source's own transfers, and 16 runs with one-token answers passed.

**Runs that did not reproduce it.** 18 on the busy host or with intermittent load, 15 with a starved worker, and about 15 with constant load. The worker mostly had the last slice, which has no result before its token.

**Cost.** One more repetition after each job that ends early.

**Test.** `WorkerNodeTest.JobThatEndsAfterItsFirstLayerPassesNoAudit`.
