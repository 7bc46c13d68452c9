# A cancelled record grew, and became `completed`

**Found by** the history tester. A cancellation returned 1 token while the stream's gateway was cut off. After the partition the record had 1,000.

**Cause.** With one node missing, a lookup returned the longest copy without fixing that length. The first read that reached every node adopted the
gateway's uncommitted tokens.

**Fix.** A session commits what a quorum holds, and `CancellationFinalizer` writes that length to the marker in an ordered change. Nothing is returned before
a length is decided. A marker with a length also wins over a later one without.

**Rejected.** Letting the shortest length win needs no Paxos, but two concurrent cancellations with different quorums can then confirm different tokens. For the
same reason a lookup that reaches every node gets no shortcut.

**Cost.** One Paxos slot for each cancellation, shared by those that are pending on a node.

**Tests.** `CancellationTest` in `cancellation_finalizer_test.cc`, and `specs/cancellation.pml`.
