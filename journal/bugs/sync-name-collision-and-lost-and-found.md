# `sync` skipped a file silently, and failed for `lost+found`

**Found by** a tester, as leads.

**Symptom.** Of `M%FCller.txt` and the same name in Latin-1, only one was stored, without a message. Without root, each sync of a drive's top directory failed.

**Cause.** A name that is not UTF-8 is percent-encoded, so both have one path. Only root can list `lost+found`.

**Fix.** Two files with one path are a named failure, and neither replaces the stored file. Another encoding would change the paths that earlier releases stored.
An unreadable `lost+found` is no failure. It stays in the scan and its count of files, so that `--prune` deletes nothing that root has synced from it.

**Cost.** Neither of two colliding files is synced until one is renamed.

**Tests.** The last two of `tests/library/test_sync.py`.
