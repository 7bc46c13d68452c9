# The gateway supervises, and the record starts at the first token

## Problem

Someone must notice that an owner died and start another, and someone must write tokens to the
replicas. The first design left both open, and had an owner epoch to stop a superseded owner.

## Who supervises

These were compared on paper; only the chosen one was built.

| Option | Against |
|---|---|
| The standby watches the owner | Needs a second path for when both die, and a third for a resume days later |
| The scheduler watches every session | Its state stops being soft, and its failure becomes every session's failure |
| The gateway | A background response has no supervisor after its gateway dies |

The gateway was chosen. A response matters only while a client wants it, and that client's node is by
definition alive. A dead gateway needs no protocol: the client resumes elsewhere. For a background
response, a poll restarts generation when no reachable gateway has a job for it.

Leases replace the owner epoch. A task ends when its gateway stops renewing it, so two gateways for
one response waste work for as long as both have a client, and produce the same tokens.

## Who writes the record

Owner to replicas to gateway is two hops, and owner to gateway to replicas and back is three. The
three-hop form was chosen: the gateway is itself a replica, so a commit still needs only one remote
sync, and replication knows nothing of owners, moves or takeovers.

## When the record starts

The first plan was to write the header during the prefill, to keep it off the first token's path, and
to discard it on a re-split. That is unsafe with idempotency keys: a retry through another gateway can
find the header and show its ID to the client, and the first gateway then discards a record that a
client has seen. Keeping the abandoned headers instead leaves two records under one key.

So the header is written with the first token, in the same round trip. It adds about 30 KB to that
write. A refusal or a re-split now stores nothing.

## Moves

The old owner keeps decoding until the new one delivers a token, and the gateway drops the duplicates
after comparing their logits hashes. Starting the new owner before its copy is complete was rejected:
during a one-second transfer the old owner gets dozens of tokens ahead, and the client would see that
as a gap while the new owner catches up. Under load the gap appeared anyway, and
[recovery-under-load.md](recovery-under-load.md) has the pacing that followed.
