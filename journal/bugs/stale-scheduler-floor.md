# A restarted scheduler planned below a confirmed floor

**Found by** the engine tester. An admin raised `accuracy_floor` to 1 while the scheduler's node was off. After its restart, and
at a round trip of 200 ms, 15 of 16 requests through other nodes got a lossy plan.

**Cause.** Only the scheduler applied the floors and the table, and it needs no lease. The gateway accepted any proposal.

**Fix.** The gateway looks up each proposal in its own table (`Planner::LookUpPlanAccuracy`), for the accuracy floor, the selection floor
and the compression that a selection step was scored with. The record states the gateway's figures. After a rejection the gateway asks its own
node, which can plan but does not know the caches. Sending the gateway's floor to the scheduler would not have covered a replaced table.

**Cost.** A request in that window loses one round trip and its cached context.

**Test.** `ProposalCheckTest`. The simulator now also compares each stated accuracy with the table.
