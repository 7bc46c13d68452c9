# A stream waited forever for a full disk

A CI run hung for 15 minutes in `read_first_event` of `test_resume_waits_for_room_for_its_compiled_schema`, and ended with "No space left on device".
The first guess was that the hang had filled the disk, or that the wait for a compiled schema's memory never ended under load.

## Cause

It was the other way round. With the test's directory on a tmpfs that was filled after its first or its third resume, it hung on the same line, 2 of 2 times.
A token needs the disks of two machines. Only a new request had a time limit for that; an open stream paused without one, as it does for a machine that is off.
Its keep-alive comments then restarted every timeout of the client.

The test writes 22 MB. Of the product's caches, span files are the largest: twice the memory budget on each node, and they stop at 1 GiB of free space. What filled CI's disk was not found there.

## Options

| Option | Result |
|---|---|
| End every stream after 60 s without a commit | Not built. An SDK that cannot resume would lose its answer whenever one of two machines takes over a minute to restart |
| End it when a store reports a failure | Not built. A disk that hangs for 5 s reports one too, and recovers by itself |
| End it after 15 s without a commit, if fewer than two machines accept writes and a reachable store has failed (chosen) | The error names the nodes, and the response can be resumed |

The timer runs from the last commit, not from the failure, because a full disk can pass its probe and fail the next write.

## Test

`test_stream_ends_with_an_error_while_a_full_disk_blocks_its_commits`. Release 0.3.1 sent only keep-alive comments in it, until it was stopped after 120 s.
