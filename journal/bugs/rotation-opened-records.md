# An admin read a person's records by rotating their key

**How it showed.** Every rotation gave the admin a key to the person's records. The only trace for the person was a key that stopped working, and none if it had been revoked.

**Why it cannot be prevented.** Take two runs that are equal until an admin rotates Ana's key. In the first, Ana has lost her key, the admin hands her the new one, and she reads a record. In the second, the admin keeps the
new key and sends the same bytes from the same address. Ana has no secret but the reply that the admin also has, so the admin can do that. The cluster gets the same inputs in both runs, and
gives the same reply. A 200 lets the admin read, and any other reply loses Ana her records. So a design has to give Ana a secret that the admin never had, and that she cannot lose.

| Design | Fails because |
|---|---|
| The new key opens earlier records only together with an earlier key | A lost key loses the records, and a leaked one still opens them for the admin. The admin also saw Ana's first key, when creating it |
| Records are encrypted with the person's key | The same, and a rotation cannot encrypt them again without the old key |
| A recovery code at the key's creation | It reaches Ana through the admin. Existing people have none |
| A passphrase that Ana sets | Whoever has the key can set it, so the admin can be first. It is lost like a key, and a reset by the admin is the same rotation. Programs and existing people have none |
| A one-time link in place of the new key | The admin can open it. The cluster has no channel of its own to a person, such as mail |
| A second admin has to agree | An admin can create a second admin key |
| A rotation deletes the records, or leaves them with the old key | It loses records |

**Fix.** None of those was built. The handover is explicit and visible instead. A record stores its key's `rotation_count`, and a key the lowest count that it opens. Another person's rotation raises that, unless it has
`hand_over_records`, which resets it and adds to a count that every later key keeps. The page shows that at sign-in. Its dismissal is stored in the browser, because the admin could make any request that the person can.

Rejected: a new owner ID for the new key. It needs no checks, but a mistaken rotation would split a person's records for good, and a purge would need every ID. Refusing a rotation without the field would stop a script that replaces a leaked key.

**Cost.** With such a key, a cancellation or deletion reads its record first, and a list reads past the hidden records.

**What the first fix missed.** It checked only calls that name a record. "Delete all" with the new key erased the hidden records, which a later handover was meant to open, and `cached_tokens` confirmed a guessed text (1,024 tokens in the test).
Generations, conversations, cached context, embeddings and prompt dates are now separate for each `first_readable_rotation`.

| Design for bulk deletions | Result |
|---|---|
| Refuse them for such a key | Not built. The page could delete no conversation |
| List the readable records, and delete each | Not built. It misses absent and unstored ones |
| Put the value into generation IDs and conversation hashes | Chosen. The rule that applies markers is unchanged, and an ID keeps 44 random bits. After a handover, deleting a conversation takes one change for each earlier rotation without records |

**Tests.** `tests/api/test_record_handover.py`.
