# The time of a selection

## Problem

On [six machines](routing-in-the-office.md), an idle clause request took 0.62 s until its slices were assigned. The gateway ran the line probe, the request probe and the expansion one after another,
on the CPUs that also ran its part of the embedding and its decode steps.

## Method

Four nodes of one pinned thread ran the real 8B on loopback. Each request had a new key, 50,000 bytes of a CUAD contract and a deadline of 1 ms, so that it ended with the planner's refusal.
A temporary patch logged each step, and switched each change off between two requests. The host was saturated by compilers, so only rows of one table compare.
