# Copies of all nodes enabled a revoked initial key

**Found by** the developer of [the rule for copies](copies-that-no-peer-can-date.md), who listed it as undetectable.

**Cause.** A node enables the key in its `initial_api_key_file` after a move, and only the stores knew of that key's revocation.

**Fix.** The node writes a marker beside the file within a second of the revocation, and ignores a key that has one. That covers a file outside the data directory, and a copy that is written over the directory.

**Rejected.** Deleting the file: it is the operator's, and `up` would generate another admin key in its place.

**The cases that no node can detect.**

| Case | Why |
|---|---|
| The copy replaces the directory that has the key's file | Every byte equals that of a move |
| Snapshots of whole disks | Every byte equals that of a restart. A hypervisor's generation ID exists only in some virtual machines, and Linux shows a process no value of it |
| A replaced cluster's majority that reaches no restored node | It gets no message. If the restored cluster dialled it, a trial restore would stop the office |
| A replaced cluster that has changed its secret since | The restored node can prove only the old secret, as a removed machine can |

**Test.** `tests/operations/test_initial_key_marker.py`.
