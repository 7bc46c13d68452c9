# A large request waited for a thread past its deadline

**Found by** the tester of [the deadline's fix](selection-outlasted-the-deadline.md): behind two comparisons, a body of over 128 KiB got no refusal until one of them ended.

**Cause.** The deadline is in the body. The router parsed only a small body itself, and a large one was parsed in the pool that the comparisons occupied.

**Fix.** One pass over the body empties its arrays, objects and long strings, and the JSON library parses the remainder. For a large body that pass runs on two threads that do nothing else.

**Rejected.** A full parse on those threads: it takes five times the size of a string, and therefore a lock for which other requests queue. The pass on the I/O thread: 64 MB would stall its streams.

**Cost.** Two threads, and one more pass over a large body. A small one is no longer parsed twice.

**Tests.** `test_refusal_of_a_large_body_does_not_wait_for_a_thread` and `KeepTopLevelScalarsTest`.
