# `recover` with a corrupt `state` said that the node is no survivor

**Found by** the tester of the operators' fixes. The only survivor got "node  is not a surviving storage node; run this command on one".

**Cause.** The node ID comes from `state`, and a corrupt file is read as an empty one.

**Fix.** The error names the file and the remedy, which is one start of the node.

**Cost.** None.

**Tests.** `test_recover_names_a_corrupt_state_file_and_works_after_a_start`.
