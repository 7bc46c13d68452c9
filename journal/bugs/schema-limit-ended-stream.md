# A node without room for a compiled schema ended a stream

The tester of the [limits on compiled schemas](schema-resource-bounds.md) resumed five answers of one person on two nodes, each with another schema
that compiles to about 10 MB. The fifth ended with `data_corrupt`. A takeover met the same limit. No release had this bug.

## Cause and fix

A worker reported every error of a task as a failure, which the gateway counts as a mismatch of logits: it never asks that node again, and soon gives up.
A worker now reports a `kBusy` error as a refusal, as for a lack of memory, so the answer pauses until a node has room.

Exempting started answers from the limit was not built, because a person could resume any number of them.

## Cost

Each attempt compiles the schema again, under that person's one compilation permit.

## Test

`test_resume_waits_for_room_for_its_compiled_schema`.
