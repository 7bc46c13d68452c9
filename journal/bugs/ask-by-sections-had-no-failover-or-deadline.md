# `ask` by sections had no failover and no deadline

**Found by** the testers of reviews and of conversations.

**Symptom.** `ask` failed if its node died while it created or deleted its review. With `--deadline-ms 1`, it read every section and succeeded.

**Cause.** The command sent each change to one node, although these two are idempotent. The deadline reached only the first, refused request.

**Fix.** Both requests fail over, and the creation is retried until the retry timeout. The command fails, and deletes its review, if the answer has not started by the deadline.

**Rejected.** Refusing sections whenever a deadline is set would also refuse an answer that meets it.

**Tests.** `test_ask_by_sections_fails_over_while_it_changes_its_review`, `test_ask_by_sections_keeps_its_deadline`.
