# Removing healthy nodes in a row lost records

**Found by** the operator and the storage testers. Three `remove` commands lost up to 70% of the records; each exited with 0.

**Cause.** The command and the cluster counted reachable machines and never looked at copies. The node was cut off first, so it was no source
for repair, and the next removal did not wait for repair.

**Fix.** `RemovalCheck` runs in the node that proposes the change. A reachable node hands its copies over first. An absent one is removed only
while every record is known to be on two members. `--accept-loss` overrides both.

**Rejected.** Handing over during the joint configuration needs no new message, but blocks every other ordered change meanwhile, and the node that
dies in the middle can no longer be refused. A handover that counts for good is wrong with concurrent removals: the second node can hand its
copies to the first. The Spin model shows that.

**Cost.** `remove` takes as long as copying the node's records. The second of two dead machines needs `--accept-loss` even if nothing is lost,
because nobody can know. So does a dead machine after another removal that happened while it was off.

**Tests.** `RemovalTest` in `record_safety_test.cc`, `tests/records/test_record_safety.py`, the simulator's `procedure: removals`, and `specs/removal.pml`.
