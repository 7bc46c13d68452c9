# Slow downloads blocked other people's uploads

**Found by** a reader of [the fix that removed a download's time limit](slow-download-was-cut.md). While two people each read two files of 24 MiB slowly, a third person's upload got 503.

**Cause.** A download reserved its file in the quota of large request bodies, and kept that permit until its last byte.

**Fix.** Before any reply is sent, the router exchanges the request's permits for one of the quota of replies. A download is refused if it would leave bodies under 16 MiB of the requests' memory.
My first value was 48 MiB. Running tables can leave only that much, so every download beside them could have been refused; I found that by reading.

**Cost.** Downloads can take 384 MiB instead of 104 MiB, within the same memory bound. Four people with 96 MiB of slow downloads each still leave other people's downloads only 32 MiB. On a node whose budget is full or under about 1 GB, over 100 MiB of slow downloads can still block an upload of over 16 MiB.

**Test.** `test_slow_downloads_block_no_large_request_body`.
