# Upgrading without a stop

## The problem

Nodes required equal protocol versions, so each of the four upgrades before 0.3.0 stopped the whole office.

## Options

| Option | Outcome |
|---|---|
| Only add optional fields, and never raise the version | Covers most changes, but not one that an earlier node would misread |
| Each pair uses its greatest common version | Two upgraded nodes would use new rules while a majority still has the old ones, and could write what prevents their own downgrade |
| An admin activates the version with a command | Keeps the downgrade open for longer, but is a step that offices would forget until the next upgrade needs it |
| **Each pair uses its lowest common version, and a majority raises the minimum once all storage nodes have the next** | Chosen. The handshake is the only check, before and after the activation |

The others were rejected by reasoning. Offers come from the handshake and not from the catalog, because a stored offer stays after its node was downgraded.
So an absent storage node delays the activation. A laptop that only lends compute does not: it could be away for weeks.

## The test

A second full build takes minutes. The test instead compiles two patched files and links them ahead of the libraries, in 7 s. That build offers one more version, in
which a write of tokens has a leading byte that the first build cannot parse. Six nodes of a small random model on three CPUs were upgraded in 21 s under 25 streams, and the version was
active 3.3 s after the last start. Each stream spanned all six restarts, and its record equalled the reference run.

## What failed

- An old node that learned of the activation before it was disconnected raised its own minimum above its maximum. Its peers took that minimum for a version that it had, and `doctor` did not name it.
  The test showed that in one of four runs. An offer now never leaves the program's range.
- The first test used the fault checker's workload, and took 119 s, or 335 s with a faster model. Its witnesses stay on one node, so most drains waited their full 30 s for them.
  An office sees the same with a client that cannot fail over.

## What it does not cover

A stream cannot resume under another numerics version, so a release that changes one still needs idle streams.
