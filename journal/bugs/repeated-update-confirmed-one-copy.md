# A repeated update of a file confirmed a change that one machine had

**Found by** the load tester, by reading. With one of two disks below 1 GiB, an update waited for its second copy, and its repeat got 200 in 40 ms. The loss of the first disk would have undone that change.

**Cause.** A list has a manifest as soon as one store has it. An update that found its change there only announced it. A repeated upload or attachment, and a replacement, took the same path.

**Fix.** Such an update reads the manifest, which copies it, and waits for as many machines as a write needs. If the manifest is gone by then, it writes another.

**Rejected.** A plain read waits for two machines, but with five or more a complete list relies on three. A new manifest for each repeat would take the file's lock, and store a record.

**Cost.** One lookup for each update that changes nothing. It gets 503 if the manifest lacks a reachable copy and no disk accepts one.

**Test.** `test_repeated_update_is_not_confirmed_with_one_copy`, which needs root.
