# `doctor` did not notice that no node has `ca.key`

**Found by** the operator tester, by reading.

**How it showed.** After the loss of the first machine, `doctor` passed until a certificate was about to expire, although no node could join.

**Cause.** Only `remove` read the nodes' `has_ca_key`.

**Fix.** `doctor` warns if a running node needs the key and none has it.

**Test.** `test_removal_reports_the_authority_key_only_for_its_machine`.
