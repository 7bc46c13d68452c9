# A key's votes expired before its resumed record

**How it showed.** A resume extends a record by up to an hour. With its three holders absent in that time, a repeat of its key got a second response.

**Cause.** Only holders learned of the activity. The other stores' votes expired with the original period.

**Fix.** While a gateway generates a response with a key, it sends every store the renewal that responses with `store: false` already use. Keeping votes for a marker's lifetime was rejected: the key would get 503 for weeks after its record expired.

**Cost.** One small write to each store every 2 s for each such response. Its record lasts up to 2 s longer.

**Test.** `VotesExpireWithAResumedRecord`, formerly an expected failure.
