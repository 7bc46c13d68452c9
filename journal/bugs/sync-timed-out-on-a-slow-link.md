# `sync` could not upload large files over a slow link

**Found by** the clients' tester: of nine files of 25 MB at 20 Mbit/s, five were stored after 213 s, and the run failed.

**Cause.** Nine uploads shared the link, so each body took over the node's 60 s.

**Fix.** Only one body of 1 MiB or more is sent at a time. The next starts when the socket has accepted the last byte, so conversions still overlap.

**Rejected.** A limit on the bytes of open requests: a scan's OCR would hold it for minutes.

**Cost.** Large bodies are sent in turn on fast links too. That was not timed.

**Limit.** One file must still arrive within 60 s.

**Test.** `test_large_files_do_not_share_the_link`.
