# Two CAs both kept signing

**Found by** the tester of the model and selection fixes. After `create-ca --replace` on a second machine under 0.2.0, the first machine still signed with the old CA after the upgrade.
Repeating the command did not help.

**Cause.** It marked only its own node's CA as [replaced](replaced-authority-kept-signing.md), and 0.2.0 marked none.

**Fix.** Each node stores the hashes of its peers' CAs in `ca.peers`, and `create-ca` replaces all of them. The first version let the later of two CAs win without a command. It was dropped, because an
interrupted `init` also leaves a CA, which would then have replaced the one that the browsers trust. No node can tell which that is.

**Cost.** A cluster with two CAs needs the command once after the upgrade.

**Test.** `test_new_authority_replaces_both_of_two_earlier_ones` in `tests/operations/test_certificates.py`.
