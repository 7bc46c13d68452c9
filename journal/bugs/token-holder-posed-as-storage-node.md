# A holder of an enrolment token could pose as a storage node

**Found by** reading the handshake. Both ends proved one shared secret, so any machine with the token could become another worker's parent, give it work and offer it a model.
The registry held the same secret, so a backup could enrol a worker.

**Fix.** Each role has its own Ed25519 key, and knows only the public key of the other.

**Rejected.** Pinning the storage nodes' keys at `join` trusts the first connection, and strands a laptop that sleeps while those machines are replaced.
The HTTPS authority's key is on only some nodes, and an office can bring its own certificates.

**Cost.** The token has 148 characters instead of 68. A handshake adds one signature and one verification at each end.

**Test.** `TransportTest.EnrolmentKeysAuthenticateOnlyTheirOwnRole`.
