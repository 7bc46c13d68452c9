# An admin could choose a guessable key

**Found by** the tester of the key fixes, in the code.

**How it showed.** A rotation of the caller's own key accepted `sk-` and 48 zeros.

**Cause.** The client generated that key, so that it had it before the old one stopped working. The cluster could check only its format.

**Fix.** `POST /v1/admin/next_key` generates the key and stores its hash. A rotation accepts only the person's latest such key. The client still has the key first, and a repeated or late request
changes nothing but which key is the next.

**Rejected design.** A key derived from the old one and a nonce is guessable for whoever has the old one, which is the usual reason to rotate.

**Cost.** One more change for a rotation of one's own key. A program that supplies `api_key` needs the new request.

**Test.** `test_only_the_latest_own_key_from_the_cluster_can_be_supplied`.
