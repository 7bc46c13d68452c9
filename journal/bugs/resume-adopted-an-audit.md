# A resume adopted a worker's audit, and the answer ended after eight tokens

**Found by** the core tester. A client closed its stream before the eighth token of a worker's audited job, and resumed through another node while the parent decoded the audit. The record ended there with `length`, and failed `verify`.

**Cause.** The repetition had the real response ID and a `max_tokens` of 8, so the parent offered it as the response's running decode.

**Fix.** A repetition has [a response ID of its own](workers-escaped-their-audits.md), which no search for a response finds.

**Test.** `WorkerNodeTest.ResumeDuringAnAuditReachesTheRequestedLength`.
