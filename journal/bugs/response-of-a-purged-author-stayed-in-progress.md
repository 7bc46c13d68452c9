# A background response of a purged author stayed `in_progress`

**Found by** the independent tester of the final record: a matter's members still saw that status 31 minutes after the purge. A revoked session or program key had the same effect.

**Cause.** The gateway only ended its stream. Nothing marked the record, although no node would ever continue it.

**Fix.** A gateway that ends such a stream cancels the record, if it has its lease and the loss is permanent: the person is purged, or the registry no longer has the credential or its account's key. If the gateway has failed, the next holder or reader that opens the record does so.

**Failed attempts.** The first version cancelled at every loss of access. `test_response_stops_from_a_revocation_until_a_rotation` failed in that run, because a rotation continues a stopped response, as a new membership does. The second took a suspended credential for an erased one, which a reading of `BuildCredentialWrite` showed. The third missed `keys revoke` and a disabled account, which delete the account's key and leave the credential's slot, so the response ran again at the next sign-in. The tester of the fix found that, and that the mere expiry of a session cancelled a response which its person could resume before. An expired session now cancels nothing.

**Failed run.** `test_core_has_no_io_clock_or_threads` failed, because the fix included a Boost header in the core. It now uses the standard library.

**Left as it was.** A response stays `in_progress` while its author can regain access, and a member can cancel it. So does one that a restore or merge has brought, because its final length would truncate the longer copy of a later merge. After `keys rotate --hand-over-records`, the response of a program key that the rotation has ended still runs to its end.

**Cost.** The person can no longer resume such a response with another session or key.

**Tests.** `test_background_response_stops_when_its_author_loses_access` with `purge` and `program key`, which failed without the fix; `ResponseAuthorTest`; `OpenedRecordIsRestoredIfAnEarlierClusterCreatedIt`.
