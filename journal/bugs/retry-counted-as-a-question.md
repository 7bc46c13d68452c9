# The dashboard counted a retry as a second question

After `deadline_unreachable`, the page repeats its request with the suggested deadline. One answered question showed as 2 questions, 1 refused and 50% on time. Each retry after `busy` counted too.

**Cause.** The request log counted attempts, and judged each by its own start and deadline. The page also sent a new `Idempotency-Key` with the longer deadline.

**Fix.** The page keeps its key, and a request's summary carries the key's hash. Attempts with one hash are one question, with the start and the deadline of the first.
An answer replaces its question's refusal, and a refusal that nobody repeats stays. Every attempt stays in the list and in the HTTP metrics.

| Rejected | Because |
|---|---|
| Not counting `deadline_unreachable` | A program that never retries would vanish from the figures, and `busy` would still count twice |
| The gateways' timestamps | A retry can reach another machine, whose clock differs. A summary states its age, and each node subtracts that from its own clock |
| Linking attempts by their prompts | Two programs can send the same prompt |

**Limit.** Attempts without a key count separately. A node remembers 4,096 keys.

**Test.** `test_dashboard_counts_a_retried_question_once_from_its_first_attempt`.
