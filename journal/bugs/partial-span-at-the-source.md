# A standby waited forever for a span that its source had only in part

An abandoned copy leaves incomplete spans in a node's cache. When another standby subscribed to one, that node sent the layers that it had, and no absence,
because it had the span. The subscription pinned it, so it was not evicted. The copy never became ready, and a draining owner never moved its session.
A changed drain scenario showed it.

The source now reports such a span as absent unless it fetches or computes the rest. The standby then asks its next source, or refuses the copy.
`SpanExchangeTest.ReportsAPartialSpanAsAbsentUnlessItIsBeingCompleted` covers it.
