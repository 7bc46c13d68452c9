# A stopping node began a copy that it could not finish

**Found by** [the hour with the 8B shape](../fault-checker.md): a stop that had not moved its sessions after 30 s paused one for 12 s.

**Cause.** In the simulator, an owner without a ready standby always copied its context, even if its link needed minutes. The rebuild began only when the node had exited.
The logs of that hour are gone, so other causes remain possible, such as many copies that share a faster link.

**Fix.** If one copy is predicted to take over 30 s, the context is rebuilt without the owner, which decodes on meanwhile. In the scenario the session moves after
10 s, with no pause over 1 s. A first attempt only placed the response again, and the planner then fetched the spans over the same link.

**Cost.** A prefill of what the other nodes lack, also for `seqsplit drain`, which could have waited.

**Test.** The scenario `drain_over_slow_link`.
