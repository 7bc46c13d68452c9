# A flipped bit in `state` kept a wrong cluster secret

**Found by** the operator's tester. `join-command` printed a wrong secret, and the member rejected the right one.

**Cause.** The file had no checksum, and a stored removal was never compared with the catalog.

**Fix.** Format version 2 ends with a SHA-256 hash, and a damaged file is discarded. Version 1 is rewritten at the start. Under a lease, the catalog's value of a removal replaces the stored one.

**Cost.** Earlier releases cannot read the file.

**Tests.** `Version1IsMigratedAndEveryFlippedBitIsThenDetected` in `data_directory_test.cc`.
