# Keeping two histories apart

**Problem.** Up to 0.2.4, a restore put each node's backup back under the old cluster ID. A node that had outlived the loss then met a second history, and the two merged while both could serve.
Each bug of that merge got a mechanism: slots that skipped to the wall clock, version offsets, restored members, a late handover, unconfirmed configurations, and a check on laptops.
Three cases still had no fix ([the bug](bugs/survivor-undid-confirmed-changes.md)). A restore now creates a new cluster offline, as etcd's does. This entry covers what the running cluster has to do.

## Copied stores

A node can tell that its files are a copy, but not whether the original went on. A move to another file system and a backup that is put back look the same.

| Option | Result |
|---|---|
| Every copy rejoins as empty | A move of all nodes leaves no store, and a move of three of six hides each record that only those three hold: 1 in 20 with uniform placement. Each move also leaves files that deletions no longer reach |
| Copies without a majority wait for a command | Safe, but a copied `up` directory or a new disk in a cluster of one would stop working, and an administrator who put backups back would run that command too |
| Copies continue under the old identity if no peer knows better | This is 0.2.4 without its repairs. Backups from one moment agree with each other, so a survivor still merges |
| **Copies continue in a new epoch if no peer knows better, and are set aside if one does** | Chosen. A move needs no step, and a wrong guess costs a refusal and an offline merge |

The first three were rejected by these counterexamples, not built. An epoch needs no consensus: it starts only when every member is present, lists their disk IDs, and the greatest of several concurrent ones wins.
It keeps the slot and the Paxos votes, so it is no reconfiguration.

"The later epoch prevails" was the first rule, and is wrong: a founder's backup from before any join starts an epoch alone after 4 s, and would then empty the whole running cluster.
"The copies always yield" is wrong too: after a move to new machines, switching one old machine on would empty the new ones. A rule for each node ("yield to a peer that lists me") loops, because a node that has just
rejoined one side is still listed by the other. The rule that holds compares the histories: the later one prevails only if it knows every storage node of the earlier. Both sides compute the same answer.

A corrupt store could be set aside at the start. It waits for a majority instead, because in a cluster of one it is the only store, and its readable copies still serve repairs.

## Predecessors

An ID alone would let anybody stop a node, so the new cluster proves a token of the old secret, bound to the TLS connection. A token admits no node, so an archive can carry it.

- The new cluster could dial the old addresses, and so stop more survivors. A trial restore on a laptop would then stop the office. So it only answers.
- A removed machine's disk is a valid input of a restore, and has every secret but the newest. Nothing distinguishes it from a backup that precedes the removal. So an older token stops only a node that has no majority anyway, and not for good.

`recover` was a second way to do a restore from the survivors' directories, and is gone. The price is that keys have to be confirmed, and that machines join again.

## What went wrong

- A store that could not be loaded also "caught up", with a disk ID that it had never saved. That was harmless before. Now it started an epoch, and its cluster of three lost its lease. An existing unit test found it.
- With the sender's disk ID in every message, 32 idle nodes sent 3,034 bytes a second each, over the test's limit of 3,000. The ID and the member lists now go only to a peer that has not shown the same epoch.
- The planted bug "emptied disk votes at once" depended on a rare seed: 400 seeds now reported it 6 times, but never as a missed deletion. A procedure now builds that case directly.

The version offset is still read: released stores have records whose setting version includes it, and a restore writes it once.
