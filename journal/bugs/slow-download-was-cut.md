# A download was cut after 30 s, although it made progress

**Found by** the stress tester: a file of 30 MiB at a steady 4 Mbit/s ended after 18 MB.

**Cause.** The connection set one expiry time for the write of a whole reply.

**Fix.** That timer is gone. The socket already had `TCP_USER_TIMEOUT` with the same 30 s, which counts from the last byte that the client accepted.

**Rejected.** Writing in parts, with a timer for each. A blocked write wakes only when a third of the send buffer, of up to 4 MiB, is free, so a reader below about 45 kB/s would still be cut.

**Cost.** A slow reader keeps its permit for longer. One person's downloads have at most 64 MiB of them.

**Test.** `test_only_a_download_without_progress_is_cut_after_30_s` in `tests/api/test_working_memory.py` reads at 40 kB/s, beside a client that reads nothing.
