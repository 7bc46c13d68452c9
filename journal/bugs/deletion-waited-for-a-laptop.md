# A sleeping laptop delayed each deletion by 4 s, and one with a closed port never joined

**Cause.** A `--lend-only` node was a member. Each change waited until its catalog lease had ended, and every node dialled it.

**Fix.** It is now a [worker](../worker-nodes.md), which has no lease and opens all its connections itself.

**Tests.** `test_deletion_does_not_wait_for_a_suspended_worker` and `test_worker_answers_exactly_without_a_port_or_a_file`.
