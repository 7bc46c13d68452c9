# What the spin models and the simulator found

## Problem

The protocol had been argued, not checked. Its first implementation passed 35 scripted tests at the
first run, which showed only that the scripts were the cases I had thought of.

## The spin models

The first replication model had a slot for each message in flight. It passed 18.6 million states and
6 GB without finishing. Two reductions, neither of which removes a behaviour that matters for safety,
brought it to 0.42 million states (4.8 million with a second token): a write and its acknowledgement
are one step, after which delivery can come at any time; and connection resets are left out unless the
disk changed, because they only take acknowledgements away. The catch-up model has 0.11 million states
with two faults and 1.1 million with five. Neither has a violation.

The model found one flaw in the design. "Not found" must not count an emptied disk until its copies are
restored, and my first rule was that every peer reports its repairs complete. The counterexample:

1. A syncs the header and acknowledges, then loses its disk and restarts.
2. B and C have no copy yet, so both report to A that nothing needs repair.
3. B syncs the header. The gateway has not noticed A's restart, counts two copies and delivers.
4. A and C answer a lookup with "no copy". That is all but one node, so the client gets 404.

Restoration now has two rounds: every node first sees the new disk, and only reports after that count.
The one-round rule stays in the tests as a planted bug. A gateway that only lends compute and is
unreachable during the first round is not waited for, or an absent laptop would block restoration.
Instead, each acknowledgement lists the replaced disks that its sender knows of.

The admission model has four nodes that join in any order; see [Joins and quorums](replication-without-consensus.md#joins-and-quorums).

The models leave out node removal, the recorded length of a cancelled response and backups.

## The simulator

It runs the real store in memory behind a queue, not a fake one, so conflict and gap checks are not
written twice, and a full disk is SQLite's own error. The model's rows are hashes of the imported
context, and the reference states the attention rule separately, so a wrong span changes the tokens.
A seed takes about 0.2 s of one core.

| Bug | Seeds that showed it | Fix |
|---|---|---|
| A retry with an idempotency key learned the ID of a header that had one copy | 17 of 1,500 | Such a client waits for the header's commit |
| A job waited forever for a span that its own node had just evicted or erased. The stall detector took it for a busy CPU | 6 of 1,500 | The worker refuses the job |
| After a pause, a new client joined a stream that was still open, and read a deleted response before the lease was renewed | 4 of 5,000 | Joining needs the lease |
| An emptied node whose only peer lent compute took itself for restored, and answered 404 | 1 of 5,000 | Restoration needs a storage peer |
| A restarted node finished a lookup on its stale member list, and reported the 404 after it got its lease | 1 of 400 | A lookup starts under the lease |
| The same early lookup counted two copies, and delivered after one of those disks had been emptied | 1 of 10,000 | The same |
| A cancelled record's recorded length included tokens that one disk had. That disk was emptied, and the record stayed unreadable | 1 of 10,000 | A quorum overrides a length that no copy has |
| An emptied node and a joining node, cut off from the rest, took themselves for a new cluster. The injector trusted `is_restored` and emptied the last copy | 1 of 10,000 | Restoration is repeated when they meet the rest. Until then it is a stated limit, and the injector does not count that disk as repaired |
| Committed tokens were withheld for a slow idempotency lookup, and one of their disks was emptied meanwhile | 1 of 10,000 | The record is created after the lookup |
| A gateway that only lends compute used the smaller quorum as soon as it learned of a removal | 1 of 10,000 | It counts the removed node as missing too |

No seed has shown a wrong token. Every bug was a conclusion from missing or stale information.
Writing the removal fault exposed one more before any seed ran: removing a node shrank the quorum while
its copies were still missing. All stores now repeat restoration after a removal.

The simulator missed one bug that a test on real nodes found: an emptied disk stayed unrestored for as
long as any stream that was open at its restart kept generating, because an open record has no list of
locations. The simulator's responses last seconds, and it checks restoration only at the end. A restoration now
makes the holders repair their open records once.

I first expected the durability checker to be "two disks hold the token at delivery". No protocol can
meet that, because a disk can be emptied while its acknowledgement is in flight. The checker counts a
lost disk only while the gateway's view still shows the process that wrote to it.

Each of the first seven planted bugs was reported within 12 seeds.

A change to the messages shifts every later random draw, so a seed replays only on the commit that it
failed on, and each run of 10,000 seeds explores new histories. Three such runs, each after the fixes
of the one before, had 1, 2 and 2 failures; all five are in the table. The rate has not fallen, so more
bugs of that rarity probably remain. A fourth run had one: a restarted node took its lease from a peer
whose store was unreadable, while the only other holder of a key's revocation was cut off. Such a peer
no longer ends a catch-up while a member is missing. A fifth run, at db0007b, had one
(seed 4837): a node answered 404 for an existing response while the only other node was paused. It
had been cut off when a third node joined, and that node was then removed. It had never seen that
node, so it did not count its copies as lost.

Four of these failures had one cause: quorums counted the members that a node happened to know. I had
patched each case, and excused the rest as a stated limit: the checker accepted any 404 from a node that
lacked a member, and the injector spared the last copy when an emptied node had met only a new one. The
storage roster removes the cause, and both exceptions are gone.

The fault workload on real nodes found what no seed did, because the simulator checked streams and not
reads: `GET /v1/records/ID` answered from a lagging replica, with 101 of 128 delivered tokens. "Any
copy will do" holds for a stream, which generates the rest again, but not for a read. A read of an
unfinished record now needs replies from all but one storage node.
The `read` checker now covers that, and the old rule is a planted bug.
That bug was first reported at seed 236, too rare for a test of 300 seeds. Half of the runs now poll recent
records through every node that misses a member, and 10 of 200 seeds report it. The other half do not, because
a read restores missing copies and could hide a bug in repair.

After the roster, 14,500 seeds passed without a failure, spread over the commits from c2d7343 to 93ed5f1. So did
8,000 seeds of a temporary build that drew a fault about every 0.5 s and favoured lost disks, joins, removals,
pauses and partitions.
