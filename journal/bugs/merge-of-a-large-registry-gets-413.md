# Every merge gets 413 if its input's registry exceeds 48 MiB (open)

**Found by** the operator's tester, with the cluster's own archive of 5,400 matters that each had the largest metadata.

**Cause.** `MergeInputs::VisitBatches` sends an input's whole registry in one request, and the route accepts 48 MiB.

**Options, none of them implemented.**

| Option | Why not |
|---|---|
| A greater limit for the route | A person's bodies may take 64 MiB of a node's bound on request memory, and 10,000 such matters take about 90 MiB |
| Several requests | The node checks the common key, converts purges and resolves accounts over one batch, and applies it as one change. A merge that stopped between two requests could leave matters without their purges or members. It needs the same redesign as a difference of over 32 MiB |

**Remedy.** `init --restore` sends no request, so it should take such an input together with a new backup. That was not run at this size.

**Test.** `test_merge_sends_a_registry_that_exceeds_a_request`, an expected failure.
