# A repeated request left a second file or matter

**Found by** the library, load and stress testers: with overlapping uploads to one path, with the SDK's retry after a 503, and with an `Idempotency-Key`, which was ignored.

**Cause.** The only check for an equal file preceded the conversion. Each creation drew a random ID, and every 503 invited a retry.

**Fix.** An upload with a path or key checks again after its conversion, under the owner's lock. Hashes of the key and the parameters replace the random digits of the new ID, so a repeat finds its object without a stored entry. Without a key, an error after which the object can exist has `x-should-retry: false`, and names a matter that was created.
Letting the later of two duplicates delete itself was rejected, because both can see each other. The lock alone left two files in 3 of 12 of the load tester's pauses, since it expires after 15 s: an upload that has lost it now takes it again, and deletes its own file if there is another. No test of the project has that pause.

**Cost.** Such an upload takes two ordered catalog changes, except from `sync`, which deletes its own duplicates. The SDK no longer retries a plain upload whose write failed.

**Tests.** `test_overlapping_uploads_to_one_path_store_one_file` and `test_repeat_with_an_idempotency_key_returns_the_first_object`.

## A repeat undid later changes

The tester of the clients' fixes found that a keyed repeat of a batch or matter attached its files again. That restored a deleted file and reverted attributes; a repeated upload reverted them too.
Now a stored batch is returned at once, a keyed creation of a matter with files ends by storing a batch that marks it complete, and an upload does not merge its attributes into the file that has its key.
The cost is one more write for such a matter. The repeat of a request that failed before its end still attaches all files.
Tests: `test_repeat_with_an_idempotency_key_undoes_no_change` and `test_repeated_upload_with_an_idempotency_key_keeps_updated_attributes`.

## A paused node, and the SDK's retries

The load tester's script still found two files in 1 of 12 pauses, and later ran into its timeout of 240 s. The timeout was the lock: each of its 12 repeats waited 15 s. By reading, the second file came from an attempt that failed after its manifest, and was completed later.
The lock now has the file's ID, and keeps it after a failure, so all attempts write one file. That made the deletion of duplicates unnecessary, and allows a takeover after 3 s. An overlapped upload leaves a second blob until the file's deletion.

OpenAI's SDKs mark a retry with `x-stainless-retry-count`. Without a key or a path, such a retry gets a final 409 that names the person's equal file or matter of the last 11 minutes.
The first version returned the file. The tester of the fix had the SDK repeat 429s, and 17 uploads of a template got 2 IDs, so one deletion erased others' files. For 2 minutes after a node has refused such a request, it now takes retries for new requests.
So a lost reply in that time still leaves a second object, and a retry after a failed connection gets the 409 if an equal object was created on purpose.

Nodes disagreed about an unconfirmed upload until their hourly reload. They now list the file of another node's lasting write again, at doubling intervals.

Tests: `test_upload_that_a_crash_leaves_unannounced_is_listed_and_stored_once`, `test_upload_that_the_sdk_repeats_after_a_lost_reply_is_stored_once` and `test_matter_that_the_sdk_repeats_after_a_lost_reply_is_created_once`.
