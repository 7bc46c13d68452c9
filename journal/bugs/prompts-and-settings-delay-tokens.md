# Long prompts and large settings delayed tokens

**Found by** reading the code. They were left over from [an earlier fix](large-control-messages.md). Head leases, which also have the prompt, and a node's list of cached spans had the same fault.

**Cause.** Each stayed on the control lane because later messages must not overtake it.

**Fix.** Above 64 KiB, each takes the repair lane. The messages that depend on it follow there until the receiver has answered, so they keep the order that they had.

| Message | Followed by | Until | If they overtook it |
|---|---|---|---|
| A job's assignment | Its renewals. Its release takes both lanes | The grant | Each renewal would repeat the assignment, and a released job would run for its lease |
| A head lease | Its renewals and its release | The first status | The delegation would end |
| A list of cached spans | Later changes | The acknowledgement of the latest one | The list would undo them |
| A catalog change | The sender's exchanges and votes | Its reply, a connection reset, or 20 s | The peer would fetch the entries again, which collapsed a slow link in the first attempt |

On two links of 6 Mbit/s, six changes of 500 KB took 2.1 to 4.7 s, against 2.4 to 5.8 s before. The slowest short request beside each took 0.6 to 1.6 s, against 1.0 to 2.3 s. The host was loaded.
With all four kinds on the repair lane whatever their size, 400 simulator seeds passed.

**Cost.** These messages can wait behind repairs, and so can a lease renewal just after a large change. Block keys stay on the control lane: a plan request, a search for spans and a standby's update grow by
about one byte for each token or less. So do the tokens that are sent again after a connection reset.

**Tests.** `GatewayJobTest`, `LargeLeaseAvoidsTheControlLaneAndPrecedesItsRenewals`, `LargeListAvoidsTheControlLaneAndPrecedesLaterChanges`, `LargeCatalogChangeAvoidsTheControlLane` and `NoExchangeOvertakesALargeCatalogChange`.

Such a change could [still get 503](large-setting-outlasted-its-votes.md).

**Resent tokens.** On those links, three partitions of 2 s under streams with 20 alternatives gave longest pauses of 0.1, 6.8 and 0.3 s. The cause of the long one was not found, so resends are unchanged.
