# A `store: false` response never expired

**Found by** two tests that failed only in a full run on a loaded machine. With the nodes on four busy cores and no raised priority, release 0.2.2 kept 194 of 500 such records.

**Cause.** A node renews a temporary record while it sends the reply. The event loop starts that call, and an HTTP thread closes it. Asio holds what a handler posts until the handler returns, so the close could arrive first, and the renewals never ended.

Wrong guesses: that the load had only delayed the expiry, and that the new resolution of keys renewed the record. 240 requests at a low rate all expired after 22 s.

**Fix.** All inputs pass through one queue, which keeps their order across threads. The same load then left no record.

**Cost.** One lock for each input.

**Test.** `InputQueueTest.CallThatTheEventLoopStartsPrecedesItsCloseByAnotherThread`.
