# A replaced CA kept signing

**Found by** the code reviewer. After `create-ca --replace` on a second machine, the first issued certificates from the old key, to itself and to its peers.

**Cause.** Any node with a `ca.key` signed. Nothing said which CA was current.

**Fix.** `create-ca` adds the hash of the CA that it replaces to `ca.replaced`, and the nodes merge those sets whenever they meet. A node deletes the key of a replaced
CA, accepts no certificate from one, and renews its own. The set only grows, so it needs no majority and no clock. Leaving the renewal to the deletion of `https.crt` was
rejected: a node that starts before it meets its peers signs for itself with the old key, and would keep that certificate.

**Cost.** Every node restarts with a new certificate within seconds of the command. Two commands on nodes that have not heard of each other's still leave two CAs, until [one is repeated](two-authorities-stayed.md).

**Test.** `test_only_the_latest_authority_signs` in `tests/operations/test_certificates.py`.
