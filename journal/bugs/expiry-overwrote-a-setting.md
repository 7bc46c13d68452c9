# The expiry of calibration documents overwrote a confirmed setting

**Found by** the keys' tester, before any release had the expiry. An admin shortened the retention period and then named new documents. In one of eight runs on loopback that change got 200,
but the setting was the old documents' table.

**Cause.** An admin's change gets its version when it is proposed, and is visible only once it is decided. The expiry was an unordered write, so between the two it passed its check and got the later version.

**Fix.** The expiry is an ordered change, so it is built from a registry that has every earlier change.

**Cost.** A Paxos slot for each node that attempts the write.

**Test.** `test_expiry_does_not_overwrite_a_change_that_crosses_a_slow_link` in `tests/models/test_calibration_document_expiry.py`. It depends on timing to show the bug: five of six similar runs failed without the fix.
A first version that triggered the expiry by shortening the period never failed on a loaded host.
