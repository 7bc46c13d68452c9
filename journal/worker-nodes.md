# Lent machines as workers

## The problem

A `--lend-only` node was a full member with a store in memory.

- It had the cluster secret, every key's entry, and whole prompts with their owner's ID.
- It held a catalog lease, so each deletion waited 4 s for a laptop that had just gone to sleep.
- It had ten connections to every other node. 64 nodes took 70 s to form, and one with a closed port never joined.
- Its catalog outlived restores, which caused seven bugs in [the list](bugs/README.md).

## Options

| Option | Verdict |
|---|---|
| Keep the membership, and skip lenders in each loop over the view | About 40 loops in replication and the shell, and each new one would leak by default. The embedding exchange would send them text |
| Each worker connects to every storage node | Five times the heartbeats on Wi-Fi, and each storage node must track what each worker holds to erase it |
| Workers listen for each other | The fewest bytes on a wired network, but it needs credentials between workers, and fails behind NAT or client isolation |
| Workers only prefill | The best privacy, but answers could no longer move to a laptop |
| A pseudonym for each person | Links a person's requests. Keeping the owners on the parent is no more code |
| **One parent that relays, with direct connections for incoming chunks** | Chosen |

With a parent, one filter sees everything, and the gateway, scheduler and span exchange are unchanged. The audit also needs all output to
pass one trusted node. The price is one crossing of a storage node's link for each chunk that a worker sends.

A worker erases everything when it loses its parent. That replaces the lease: nobody has to know what a sleeping laptop holds.

## Wrong guesses

- One audit sample for each parent seemed enough. With two workers of one parent in the same plan, only the first was sampled, and the
  faulty one also corrupted the next answer. A parent now keeps a sample for each of up to eight workers.
- The transport learned of enrolments every 200 ms. A worker that started within that time was rejected, and retried after 2 s. It now learns at each change of the registry.
- Three runs with 250 workers never formed. In two, most workers got no answer from their seed. In the other they changed parents 1,300 times.
  Between the runs, workers got a random back-off, data channels only once attached, a back-off for failed first probes, and a limit on
  changes of parent. An independent test then showed that each tick cancelled the delay between dials: 45 handshakes a second from a revoked worker.
  The [fourth run](../docs/internals/worker-nodes.md#measurements) had that fix, and also gave the storage nodes their own cores instead of
  nice 11 on an overloaded host. So the gain of each change alone is unknown.
- An erasure first stopped the worker's running jobs on the same document, which a storage node lets finish. It now awaits their end.
- A redacted assignment first had all block keys, with which a worker could have named the spans of later slices.
