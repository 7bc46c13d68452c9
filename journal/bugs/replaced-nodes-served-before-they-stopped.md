# A replaced cluster's nodes accepted a revoked key before they stopped

**Found by** a review of the history: b7120710 had replaced the test's assertion that no such node answers with one that they exit.

**Cause.** A returning majority waited 1 s for an absent member, but a dial can take 3.7 s. If the successor at that member's address was slow, they served first. And after its proof, they served until the next housekeeping step.

**Fix.** After a start, a store votes only once each member's first dial has succeeded or failed. The proof ends the lease at once. The wait also gives a slow peer the time to report a rolled-back store.

**Cost.** A start takes up to 2.7 s longer while a member accepts connections but does not answer.

**What no node can detect.** A successor at other addresses, since it never dials: a trial restore must not stop the office. A successor with only a replaced secret, which a removed machine's disk has too. A snapshot of a whole disk, or copies of a whole
earlier membership, with no reachable node that saw the later state: they equal machines that were switched off.

**Test.** `test_returning_majority_accepts_no_key_that_its_successor_revoked`, with the earlier assertion, and with a paused successor.
