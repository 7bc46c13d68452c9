# A hung disk blocked the HTTP threads

**Found by** the tester of the operators' fixes. The author of the [event loop's fix](hung-disk-blocks-event-loop.md) had listed it.

**Cause.** Each request for `/ca.crt` read the file. An earlier model's vocabulary was read under a lock that every answer takes.

**Fix.** `ca.crt` is read when the server starts, which it does again after each change of the CA. A vocabulary is read on a thread of its own and outside the lock, and requests for it get 503 after 5 s.

**Cost.** Requests for that vocabulary can occupy the HTTP threads for those 5 s, once. After `create-ca`, `/ca.crt` changes together with the node's certificate, within about 10 s.

**Tests.** `test_authority_certificate_is_served_without_a_read_of_the_disk`, and `HungReadTimesOutAndDoesNotBlockTheCurrentVocabulary` in `vocabulary_archive_test.cc`.
