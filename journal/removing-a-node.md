# Removing a node that knows the cluster secret

## Problem

One shared secret makes joining a single command, and lets an emptied node return. But a removed node knows
that secret, so a list of removed IDs stops it only until it picks another name. Members that are off during
the removal must still get back in.

## Options

| Option | Why not |
|---|---|
| A list of removed IDs | Defeated by a new name |
| A certificate for each node, from a CA on every node | The removed node has the CA's key |
| The same, from a CA on one node | An emptied node cannot return while that machine is off, and `serve` with only a secret file would not work |
| Replace the secret | Locks out the members that were off |
| Replace the secret, and list the remaining members' keys (chosen) | |

Each node has its own TLS key. After the handshake, each side sends an HMAC of the TLS channel binding under
every secret that it has. A peer is accepted if it proves the newest secret, or has the key that the latest
removal lists for its ID. A stale member thus accepts its peers by the old secret, is accepted by its key,
and catches up.

The removal and the new secret are one registry entry. With two entries, a node could learn the secret first
and pass it on to the removed node. For the same reason the shell closes that node's connections before it
sends the messages of the step that applied the entry, and a node refuses to remove itself.

## What remains

A member that has not yet learned of the removal still accepts the old secret, and can tell the others of a
name that the removed node made up. The others refuse that name, and a later removal lists only keys that
were listed before or that the removing node has authenticated since. Until that member catches up, though,
the removed node can talk to it as a peer. `seqsplit remove` names such members.

The HTTPS CA is separate, and its key stays on one machine, so that a removed node cannot impersonate the
others to browsers. The price is that a join needs that machine, or `seqsplit create-ca`.
