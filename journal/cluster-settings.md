# Settings that belong to the cluster

Each node had its own deadline, floor, retention period and calibration file. Only the scheduler's floor
decided a plan, so a node configured with 0.96 served a plan of 0.74. `doctor` compared the values, but
only if somebody ran it. `--accuracy-floor nan` passed, because CLI11's `Range` tests `value < min || value > max`.

| Option | Result |
|---|---|
| Refuse a peer whose values differ | Every change needs all nodes stopped |
| The gateway sends its own floor | Fixes the floor only. The answer still depends on the node that a client reaches |
| One registry entry with all settings | Upgraded nodes with different values cannot be merged setting by setting |
| **One registry entry for each setting** | Chosen. The core applies it in the same input that merges it, so before the lease |

The core assigns a new `Planner` in place. A response keeps its plan, so nothing in flight changes.

## What an option still means

- *An edited option changes the cluster* would keep "edit and restart" working. But one machine restored
  with an old file would lower everybody's floor, which is the original fault. `serve` therefore uses its
  options only as initial values, and logs each one that differs.
- `up` is the whole cluster, so its options must work on an existing directory. Applying all of them at
  every start would undo `seqsplit settings`. It applies those that differ from its previous start.

## Encoding

At the upgrade every node contributes its old values at version 0, and the catalog keeps the greater
string. With plain decimals, a retention of "7" beats "30" and "0" (never), and deletes records. Numbers
are zero-padded, and "never" and "no selection" are `inf`.

A calibration table is one entry of up to 1 MiB; the built-in one has 41 kB. A hash with a separate transfer
would let a node hold its lease without the table. "borrowed" is stored with the model hash, because it
would otherwise survive `set-model` and give a real model another model's accuracies.

g++ 12 has no time zone database, and `setenv("TZ")` is unsafe beside other threads. cctz is Debian's
smallest library for it.
