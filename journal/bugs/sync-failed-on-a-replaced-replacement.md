# `sync` failed with "no other sync source" beside another sync

**Found by** a tester of concurrent syncs, as a lead.

**Cause.** A deletion names its replacement, and gets 409 if another client has deleted that meanwhile. The client took each 409 for a second source, tried to remove its own, and ended the whole run with that request's error. The old version stayed.

**Fix.** A conflict ends only that removal. The pass then lists the matter again and repeats, up to three times.

**Test.** `test_sync_converges_if_another_client_deletes_the_replacement`.
