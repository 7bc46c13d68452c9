# `remove` said nothing about ca.key

**Found by** a review of the removal procedure, as a lead.

**How it showed.** `remove` told the admin to erase the first machine's data directory. That destroys the only key that can issue and renew certificates, and until then the removed machine can impersonate the nodes.

**Cause.** No node knew where the key was.

**Fix.** Each node's status says whether it has the key, and whether it needs one. `remove` reads those, and names both remedies if the machine has the key, or if it is off and no running node has it.

**Rejected design.** Replacing the CA by itself would lock every browser and program out until the new one is installed.

**Cost.** One status request to each node.

**Test.** `test_removal_reports_the_authority_key_only_for_its_machine`.
