# Selection by default, and stating what was read

## Problem

With the default settings of release 0.3.1, 0 of 200 office requests started within 4 s, because selection was off until somebody set a floor. `init` set one only on a terminal.
Neither `doctor`, the dashboard nor the 422 named that setting: on two nodes whose passages took 9 s, `doctor` advised a deadline of 259 s. The README said 0.85, and `init` 0.95.
A request that was read whole did not say why.

## Where the default is

| Option | Why not |
|---|---|
| The default of `ClusterSettings` | It also applies wherever the registry has no entry, so a cluster from before the registry's settings would start to drop text after an upgrade |
| `init` and `up` pass the option | A cluster that `serve` founds would lack it, and every later change would log that the configuration is ignored |
| **The initial registry entry of a node that is not yet a member** | Chosen. Only a founder writes those entries, and an existing cluster has its own, also for `none` |

The floor is 0.95 even where the table has no such step, as for the 350M (0.85) and the 2B (0.94). Those read everything, and a change to the 8B then selects at once.
Lowering the default for them would have been a silent loss. Instead, the 422 and the deadline warning name the highest floor that their table permits, the warning with the predicted time.
A `random:` model keeps `none` unless it borrows a table: a floor makes every node download the encoder.

## The README's example

The default model cannot select at 0.95, and a small host cannot read 12,000 tokens with it in 4 s. So the floor alone does not make the example work.

| Option | Why not |
|---|---|
| A long deadline in the README's command, as before | Plain `up` still refuses. With the 8B, a long deadline also makes every request read everything |
| `up` derives the deadline from the host's speed | The same, and the default would differ between hosts |
| **The admin key of a new `up` cluster gets `whole_document_deadline_ms`** | Chosen. Requests that can be selected keep the 4 s, the others wait behind them, and the dashboard counts those as late |

`init` does not do this, because an office's programs have their own keys.

## The statement

The reason for reading everything is known in the API, before the scheduler chooses a prompt, and must survive a resume on another node. It is stored in the record's API metadata,
with a flag for digests, and the plan's kept ranges decide which of the two applies. So neither the plan nor the protocol between nodes changed.
The page needs the reason during the wait, not after it, so a stream with progress comments sends it first.
