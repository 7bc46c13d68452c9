# Removals locked members out

**Found by** the operator's tester.

**How it showed.** After a second `remove`, running members were refused for good. And a member that was off during a removal
rejected every node that joined later, so three of five machines gave 503.

**Cause.** A removal listed the keys of the nodes that its handler had happened to authenticate since the previous one. A later joiner
never had the first secret, which was all that the stale member accepted.

**Fix.** Members accept each other by the keys in the configuration ([the design](removed-machine-rejoined.md)). Of two members, the one
with the later configuration has the other's key. In the other direction it proves an old secret, which the registry now keeps, and states
the slot that records its own key.

A configuration of release 0.2.0 has no keys. Its storage nodes' keys come from the stored member list until the first slot after the
upgrade records them, which also lets locked-out storage nodes back in.

**Failed attempt.** At first a node took its keys from whichever configuration it had. A `--lend-only` node that restarted beside a stale member
then lost its own entry, and with it that member's trust. The random sequences found this in under 1% of their seeds.

**What remains.** A first secret that release 0.2.0 replaced reaches the registry only when a node that has it runs with a lease.

**Cost.** The registry keeps every former secret. None of them admits a node.

**Tests.** `PeerTrustTest` and `test_members_connect_whichever_removals_and_joins_they_missed`.
