# `doctor` passed while every question was refused

**Found by** the operator tester. One of two machines died and a replacement joined. It could not be admitted, so every request got 503, but `doctor` counted
two storage machines and exited with 0.

**Cause.** `doctor` counted the nodes that are configured to store, not those that accept writes.

**Fix.** Each node reports `can_commit`, the condition that admits a question, and `doctor` fails if none has it.

**Test.** `test_doctor_fails_while_a_replacement_cannot_be_admitted`.
