# A list of files got 503 after its stores had returned

**Found by** a developer, in 3 of 7 runs of a test that lists tables just after `up --restore` on a loaded host.

**Cause.** An incomplete list is cached for 2 s. Once lists had been incomplete for 3 s, a request failed on that cached result without asking the stores.

**Fix.** A request fails only on a list that ended after it started.

**Wrong guess.** That `up` was ready before the stores were restored. A wait for `is_restored` changed nothing, and was removed.

**Cost.** While too many stores are missing, each request for files lists them again, at most once in 100 ms for each request.

**Test.** `ListIsCompleteAsSoonAsTheStoresHaveReturned`.
