# A takeover's inputs were outside the memory ledger

**Found by** the fault checker: 14.5 GB resident on a node with three takeovers of whole contracts, above its bound.

**Cause.** A takeover with enough memory allocates its whole cache first, and holds its inputs' chunks until it has passed each layer. The next takeover released those spans, which freed nothing.
An [earlier reading](../standbys-on-disk.md#a-full-node) had considered only takeovers whose cache grows as their inputs are freed.

**Fix.** Such inputs stay reserved until the task has passed all layers, also those of a follow-up. A takeover allocates in advance only if the node's next takeovers fit too. The run on real machines was not repeated.

**Cost.** On a full node, the first of several takeovers has the slower page faults too.

**Tests.** `CountsTheInputsOfATakeoverThatAllocatesItsCacheInAdvance` and `AllocatesNoCacheInAdvanceIfTheNextTakeoverNeedsTheMemoryOfItsInputs`.
