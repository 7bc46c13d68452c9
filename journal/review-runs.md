# Who runs a review, and where its state is

**Problem.** A table of 70 cells, or the summary of 150,000 tokens, takes minutes. It must survive a reload and the crash of any node, from the page, the API and `ask`, with its logic written once.

| Option | Why not |
|---|---|
| The client sends each cell | Three clients would each need the queue, the checks and the merge of notes |
| A background job with an owner | It needs a lease, a takeover, and a person's authority without a request of theirs |
| **A request that makes whatever is missing** | Chosen. It stops when the client leaves, as an answer does |

Each step goes through the node's own router as a chat completion with the caller's headers, so no rule of access, limit or retention is written twice.
Its `Idempotency-Key` is a hash of its body. A second run therefore finds the first one's records, finished or not, and two members who open one table share the work without coordination.

Records alone would do as state, but they expire, and a table of 1,000 rows would read 14,000 of them on every view. So results are also written to a file of the library every 5 s.
Those files only add results, so concurrent writers lose nothing, and a writer merges them once there are eight.

`extract` calls its logic from threads, and the server has coroutines. Rather than a thread for each cell or a second implementation, the server replays the blocking function with one more answer each time. A cell has two or three requests, so that costs milliseconds.

A row's cells start together, and the scheduler gives them one prefill: six of seven requests found the contract cached. In `extract` they must, because an unstored record's expiry erases its document's context after 20 s.

Sections are cut by bytes, at most half of the context limit. A token has at least one byte, so they fit in any script without a tokenizer, and the same definition gives the same requests on every node.
The limit is stored with the review, because a crash can change it.
