# Sign-in with directory accounts

**Problem.** Each person pasted a 51-character key that an admin had created, and an admin had to remember to revoke it. A firm of 500 people already keeps that list in its directory.

## What a session is

The registry keeps a tombstone of each deleted key forever, on every node. A person had one valid key, and revocations, handovers, restores and merges all rely on that.

| Option | Registry entries for 500 people, each working day for a year | Why not |
|---|---|---|
| An API key for each session | 125,000, and as many each further year | Unbounded; breaks the rule of one key |
| Signed tokens | One for each sign-out, or a counter for each person | A secret that mints sessions; no list of sessions; a counter ends all of them at once |
| A new kind of catalog entry that expires | About 500 | A new stored format, with its own rules for restores and merges |
| **16 reusable slots for each person** | 500 to 8,000 | Chosen |

The person's one key is an **account key**, whose hash is too short for any bearer key to match. Sessions and program keys name it. Disabling an account is then an ordinary revocation, which also ends
background answers and survives a merge. The token carries the person's ID, so a check reads only their slots. `GET /v1/me` takes 4.8 ms with a session and 3.5 ms with a key (medians of 300 alternating requests, in the setup below).

A person's ID is a hash of the account's. With a random one, somebody whose first sign-in followed the last backup would become two people after a restore and a merge.

## Concurrent sign-ins

Three nodes, slapd and the client shared two CPUs of a busy host. Each run signs in 500 accounts, spread over the nodes. Both runs are given.

| Concurrent clients | One ordered change for each sign-in | Group commit of up to 32 on each node |
|---|---|---|
| 30 | p99 14.4 and 19.1 s; 0 and 3 failed | p99 0.9 and 1.3 s; none failed |
| 500 | 433 and 425 failed after 20 s | p99 3.2 and 2.9 s; none failed |

The wrong guess was that sign-ins are rare enough for one Paxos slot each: the proposers preempted each other. An unordered write has no contention, but two nodes could then give one slot to two sessions, and lose a confirmed one.

## When the sync may revoke

A deleted account and an unreadable one look the same in LDAP, and a revocation destroys program keys for good. So a sync revokes nothing unless every search succeeds, and an account and each group's members are readable before and after it.
That leaves a permission that hides only some accounts. If at least three people and over half are absent, an admin must agree; a smaller loss cannot be told from real deletions.
A temporary lockout is ignored, because a colleague could cause one by mistyping a name.

The sync looks up each account by its ID, so it needs no paging and meets no size limit. 500 accounts take 0.55 to 0.81 s on loopback.
A node skips its turn if another has written the sync's marker since it last looked. That needs no election and no common clock, and a node that cannot reach the directory never keeps the turn.

## Timeouts

OpenLDAP's `ldap_int_tls_start` checks the network timeout only for an asynchronous connection, and otherwise repeats a stalled handshake in a busy loop. So the node connects first, and a watchdog shuts the socket down when one operation has taken 5 s. A test pauses slapd to check that.
