# A request got "no scheduler answered" long before its deadline

**Found by** a tester, with a paused node and a deadline of 60 s.

**Cause.** The gateway waited 2 s for a plan, whatever the deadline. A pause of the gateway itself counted too.

**Fix.** It repeats its request until the deadline.

**Cost.** With a silent scheduler that stays reachable, the refusal comes later.

**Test.** `AdmissionTest.WaitsForASilentSchedulerUntilTheDeadline`.
