# Decode outran the event loop

`test_largest_unstreamed_reply_stays_within_the_allowance` failed once: the node grew by 277 MiB instead of the usual 145, with 256 allowed.

## Cause

The log showed event loop stalls of 0.3, 1.0, 2.0, 3.0 and 3.9 s in a row. Sixteen answers of a tiny model, with 20 alternatives a token, are decoded at about
7,000 tokens a second, which is about what the event loop handles. The queue between them had no bound. Once the loop was the slower one, each batch of events
took longer than the last, timers waited behind it, and the 3 s leases ended. All sixteen answers were then placed again, with copies of their tokens.

The first guess was contention for the single heap, because the loop slept 39,000 times in one stall. That only lowers the rate at which the queue starts to grow.
Four plain runs passed. One of three runs on a busy host showed the same growing stalls.

## Fix

The executor starts no stage while over 512 of its events wait for the event loop (`Executor::RetainEvent`). Pausing it through `AcquirePause` was rejected,
because that has a time budget, and a cheaper event would only move the threshold.

With the event loop's thread stopped for 5 s in mid-answer, two runs before the fix grew by 145 and 168 MiB and placed answers again.
Two runs after it grew by 145 and 144 MiB, with no new placement and no other stall.
`ExecutorTest.DecodeDoesNotOutrunTheConsumerOfItsEvents` checks the bound; the failed test is unchanged.

A takeover still copies the known tokens with their alternatives until the new owner has granted the job: about 2 KB a token.
