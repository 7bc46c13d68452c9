# A majority for the catalog

## Problem

A lease needed one peer. Of four nodes, two were stopped, a key was revoked and a record deleted, and then only
the first two ran. They renewed each other's lease, accepted the key and served the record. With an admin key
they could revoke the real one for good. Tokens tolerate "any two machines" because they are a function of their
header. Keys, deletions, settings and membership are not, so their quorums must intersect.

## Options

The first three were compared on paper.

| Option | Against |
|---|---|
| A lease needs all but one node | Two machines that are off stop the office |
| Raft with a voter set that shrinks | Two survivors keep serving, but which four machines can start in the morning then depends on the order in which they stopped. Every request would also depend on a leader |
| Paxos for every change | A deletion commutes with everything, and `store: false` makes one for each request |
| The same catalog with majorities, and Paxos only for membership and admin keys (chosen) | Two of six machines no longer serve |

One primitive, `QuorumRound`, merges catalogs with a majority in both directions. It is the sync before a change,
both Paxos phases and the confirmation. So a decision needs no message of its own, and a change of membership needs no
state transfer: a node adopts a configuration only together with its sender's catalog.

## Choices inside it

| Question | First idea | Why it failed | Built |
|---|---|---|---|
| How long does a confirmation wait? | One lease if any node is unreached | A machine that is off for a week would delay every deletion, and the writer may not know a laptop that holds a lease | Each voter reports its unexpired grants |
| Lease length | The earlier 2 s | With 32 nodes one peer is asked up to 2.4 s apart. That sufficed when any one of 31 renewed the lease | 4 s, which also outlasts the longest tolerated silence of 1.4 s |
| When may an emptied disk catch up? | At once | It can vote, be emptied, and catch up with voters that get the change only afterwards (`specs/lease.pml`) | Votes count for 4 s, and catch-up starts after 4 s. That also covers its lost Paxos promises |
| How is a backup recognised? | Its version is below the one that a peer saw | A backup that runs for a while passes that version | Peers store the process that wrote the version. The store lists its last 32 processes |
| Who saves those positions? | Every save raises the version | Idle nodes would make each other save for ever | Saving a position raises no version |
| Change of membership | One slot that both majorities accept | Majorities of the old and the new set can be disjoint, and a lease from the old one outlives the slot (`specs/reconfiguration.pml`) | A joint slot, its confirmation, then the new set. Several nodes can join in one change |
| Removal | The new secret in the slot that removes the node | The founder of two must vote on its own removal, and would see the secret | A third slot |
| `recover` | An admin route | A minority cannot know that the caller's key is revoked | A command on the files of a stopped node |
| Lost nodes | `recover` also removes them | The transport would reject them, so they would never hear the epoch that stops them | They stay members without a vote until `remove` |
| First configuration of an upgrade | Each node derives it from the merged catalogs | Two sets of "all but one" can know different joins | Paxos, with all but one node as its quorum |
| A repeated deletion | 404 from the local marker | The client takes it for success, although the first attempt reached one disk | That 404 is confirmed like a change |

## What the checks found

The three Spin models have 412,000, 244,000 and 46,000 states and take about a second at most. Each of their 17 planted bugs
violates an assertion.

The simulator found one bug, in one of the first 5,400 seeds. A running node was removed, both voters restarted, and a revocation
was confirmed 1.4 s later while the removed node still held its lease. A restarted voter assumed a grant for every member,
and a removed node is none. The models missed it because their lease holder is always known. With the fix, 10,000 seeds pass.

Two checks were weaker than I had assumed. Comparing the decisions that nodes learn did not catch a proposer that ignores
accepted values in 300 seeds, because the first proposer spreads its decision within a round trip. The checker now tests
each proposal against the votes. An emptied disk that votes at once was caught only late, until the fault that swaps the
running nodes also started the emptied one with the stale ones.

## Cost

Six local nodes with `random:tiny` on a busy shared host, in milliseconds. Three alternated runs, each the median of 15
calls, or one call for the last row. The new code was a build without optimisation, so these are upper bounds.

| Call | One peer | Majority |
|---|---|---|
| Create a key | 10, 11, 6 | 28, 24, 19 |
| Create an admin key | 8, 13, 6 | 23, 19, 18 |
| Delete a record | 26, 27, 10 | 36, 25, 18 |
| The first change after a node is killed | 37, 19, 22 | 3,893, 3,865, 3,978 |

A request still checks its key without a message. A node that starts while another is off votes 1 s later.

## Related faults

**Expiry.** A marker lasted twice the current retention period, so raising the period revived a deleted record on a node that
had been off. Now the record and its marker both carry the period of the record's creation. Keeping markers for ever was
simpler, but every node holds them all in memory.

**The write-ahead log.** Truncating it returned its blocks to the file system with the prompt in them, and so did SQLite's
unlink at a clean stop, for records that were deleted later. It is now checkpointed, overwritten and then truncated. Its header is
overwritten and synced first: otherwise a power loss could leave a valid prefix of old frames, which recovery would replay over
newer pages. A rollback journal has the same leak, and more syncs for each token.
