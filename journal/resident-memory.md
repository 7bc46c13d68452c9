# Resident memory

## Problem

In a one-hour run with faults, the largest node's resident memory was 6.2, 7.2, 7.5 and 7.7 GB by
quarter, while its cached spans stayed at 4.8 to 5.0 GB.

## Leak or fragmentation

Three loopback nodes of `random:tiny,layers=1` with a 256 MB budget served 11,018 requests in eight
minutes. A tenth were cancelled and a fifth deleted, and the build had a retention period of 20 s.

| On one node | After 1 minute | After 8 minutes |
|---|---|---|
| Allocated memory (`mallinfo2`) without the cached spans | 25.7 MB | 22.1 MB |
| `records.db` | 3,492 KB | 3,492 KB |
| Open files | 38 | 37 |

So nothing leaks, and the database reuses the pages of expired records. That run had no faults. The
tables that grow with traffic, a summary for each record and the deletion markers, are bounded by the
retention period.

The cause is glibc's arena for each thread. The executor allocates the spans that a node produces, and
the event loop those that it receives. Each arena keeps its own peak, and resident memory is their sum.

## Options

Three nodes with a 600 MB budget and 14 KB of keys and values a token. Fourteen clients sent prompts of 300 to
3,500 tokens for five minutes, which kept the budget exhausted. Allocated memory was sampled at up to 733 MB,
which includes 192 MB of idle slabs. Ranges are over the nodes. The host had other load, so times are not compared.

| Option | Peak resident, MB | Page faults a request | Resident when idle, MB |
|---|---|---|---|
| glibc's defaults | 982 to 1,065 | 230 to 290 | 890 to 982 |
| jemalloc 5.3 | 941 to 986 | 1,560 to 1,770 | 539 to 586 |
| `malloc_trim` whenever 64 MB are free | 793 to 818 | 4,100 to 4,400 | 408 to 433 |
| One arena (half as many requests) | 827 to 844 | 280 to 360 | Not released |
| One arena, and that trim | 784 to 813 | 3,500 to 3,700 | Not recorded |
| One arena, and a trim above the budget or after an idle minute (chosen; ten minutes) | 906 to 911 | 350 to 650 | 388 to 416 |

- jemalloc was the first guess. It releases pages, but its peak is hardly lower.
- Frequent trims cost 15 times the page faults, and each holds the heap's lock for up to 50 ms.
- With the chosen option, each node's peak rose by at most 28 MB after the second minute. It is above
  that of one arena alone in a run that served three times the requests.

## Freed slabs

With one arena, resident memory on six machines still rose by 0.3 to 0.5 GB a minute up to the budget, while
allocated memory stayed at 5.0 to 5.4 GB.

KV slabs came from `posix_memalign`, with 2 MiB of size and of alignment. glibc serves that from a free block of
at least 4 MiB. The gaps between slabs fill with long-lived chunks, so a freed slab is too small for the next
slab, which extends the heap. Slabs are now mapped directly, and freed ones wait in a list that a trim unmaps.

| Resident memory, MB | Slabs from the heap | Slabs from their own list (chosen) |
|---|---|---|
| A synthetic trace of 300 requests: 12 live sessions and 1.5 GB of chunks. The highest sample in use was 3,663 | 5,199, rising until request 250 | 4,086, level from request 100 |
| Two nodes after 160 s, with 64 KB of keys and values a token and 20 clients, mostly decoding | 3,489 and 3,801 | 3,124 and 3,187 |
| Page faults of those nodes, in thousands | 732 and 804 | 613 and 620 |
| Two nodes after 180 s, with 14 KB a token and 24 clients, mostly waiting for a prefill | 1,829 and 1,890 | 1,826 and 1,904 |

Each row is one run, and the nodes' rows are in MiB. The last workload probably stays within the engine's idle
slabs. Resident memory should now level off at the peak of the slabs plus the peak of the heap.

- Unmapping each freed slab at once would track the memory in use exactly, but a new huge page costs up to
  6 ms on the first-token path ([slice-efficiency.md](slice-efficiency.md)). Not built.
- Frequent small trims were not needed, so no new call holds the heap's lock.

## The cost of measuring

A gauge called `mallinfo2` every 800 ms. That call walks every free block under the lock of the only
arena, so it blocks each thread that allocates. Measured on a synthetic heap of 24,000 blocks of 32 to 224 KB
with small blocks between them, a random third of all blocks freed, and cold caches (three calls each):

| Heap | Free blocks | One call |
|---|---|---|
| 3.0 GB | 5,286 | 2.3 to 3.6 ms |
| 3.1 GB | 58,586 | 25 to 26 ms |
| 3.8 GB | 539,198 | 202 to 244 ms |

| Option | Result |
|---|---|
| Measure at each request for `/metrics` | A scraper still stalls a loaded node, every 5 s in the fault runs |
| Count in a replaced `operator new` | Exact, but adds a shared counter to every allocation and misses C libraries. Not built |
| Measure only when idle or above the budget, every 30 s (chosen) | A busy node within its budget is never stalled. The gauge is stale on a node that is never idle |

The trimmer had the same cost above the budget, so it now measures again only after 30 s or 64 MB of growth.
