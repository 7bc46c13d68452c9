# One document or download blocked a node's requests

**Found by** the API tester and the code reviewer. While a 900 KB document was embedded, or the encoder's download hung, even "Hello" waited for up to 30 s and then got a 422.

**Cause.** Jobs that waited for the encoder occupied all four threads that parse requests. One lock covered a whole document. Time spent before the gateway did not count as waiting.

**Fix.** Such jobs have a pool of their own. A very long document is embedded in batches, and the shortest waiting call goes next. Only the first 30 s of a load are waited for. A request that has lost over 2 s and half of its deadline before it reaches
the gateway gets `busy`, which clients retry. Without the 2 s, a deadline of 1 ms was also called busy, and three tests of the 422 failed.

**Left.** In those first 30 s, a long prompt that needs the encoder still waits for it.

**Tests.** `ShortDocumentPassesLongOneThatIsBeingEmbedded` in `src/selection/embedding_cache_test.cc`; `test_wait_for_the_encoder_delays_no_short_request` in `tests/answers/test_passages.py`.
