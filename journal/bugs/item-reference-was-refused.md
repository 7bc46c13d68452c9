# An `item_reference` was refused

Vercel's AI SDK sends `{"type": "item_reference", "id": ...}` for each earlier item while `store` is true, so its second turn got 400. That was read in its source; the SDK was not run.

## Fix

A reference is replaced by its item before the body is parsed, where file parts are replaced too. So the prompt, and the keys by which a deletion finds later turns, are those of a client that sent the item.
An item's ID names its response, which is read with the caller's access.

A function call's item ID had only 24 of the response ID's 32 digits, because it was derived from a call ID of at most 40 characters. A shorter encoding of call IDs was rejected: they are in the stored keys of turns,
and nodes of two releases would derive different ones. New records instead have a flag, under which the item ID has all digits. Earlier records keep their IDs, so their calls cannot be referenced.

`/v1/responses/input_tokens` and `/compact` matched the route of an ID, and got 405. They now get a 404 that names them as unsupported. A tool's `defer_loading`, `async` and `allowed_callers` accept their neutral values.

## Test

`tests/api/test_item_references.py`.
