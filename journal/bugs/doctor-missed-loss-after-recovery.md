# `doctor` passed after a recovery had lost records

**Found by** the operator tester.

**How it showed.** After `recover` without three of six nodes, 6 of 100 records gave 404, and `doctor` reported no loss.

**Cause.** A record that only the lost nodes held leaves no trace on a survivor. `may_have_lost_records` covers that for emptied stores, and `recover` did not set it.

**Fix.** `recover` sets it by the same rule: three machines, or two of three.

**Cost.** After such a recovery `doctor` fails until `doctor --accept-loss`, also if no record is missing.

**Test.** `ReportsARecoveryWithoutThreeOfSixMachinesButNotWithoutTwo`.
