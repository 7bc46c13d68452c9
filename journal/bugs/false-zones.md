# Independent links were measured as a zone

**Found** [on six virtual machines](../two-releases-in-the-office.md). In the testbed, one of three surveys of `office-local` put two wired nodes on a channel. That run had one processor.

**Cause.** A survey ran two flows alone and then together. Any slowdown that began in between looked like a shared capacity, and other nodes then joined the zone on less evidence.

**Fix.** A new zone needs five rounds in which the flows alternately run together and alone. One fast joint sample refutes it, and most rounds must show the loss against their own lone rates.

| 200 simulated offices whose links fall to 35% for a fifth of the time | Before | After |
|---|---|---|
| Independent links: a zone is reported | 121 | 0 |
| Two nodes on a channel: the zones are wrong | 83 | 24 |

**Cost.** About 4 s more of probes for each real zone.

**Limit.** Processors that steadily limit the sum of two flows are a shared capacity, and still give a zone.

**Test.** `ZoneSurveyTest`.
