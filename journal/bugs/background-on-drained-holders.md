# A background response stalled while its holders were drained

**Found by** the replication tester, in the code. After its gateway was lost, nothing continued it.

**Cause.** Only a node with a copy notices a stalled response, and a draining one did not look.

**Fix.** A draining holder asks a serving node to open it. Opening it itself would delay its exit.

**Test.** `test_response_continues_while_all_its_holders_are_drained`.
