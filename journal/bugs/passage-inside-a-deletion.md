# A part of a deleted sentence was repeated as current text

**Found by** the clients' tester. The second half of a struck-out sentence of over 400 bytes was repeated before the question, and listed as a source, without `[deleted:`.

**Cause.** The converter marks each sentence, but the splitter cuts long sentences into passages.

**Fix.** No passage starts inside a deletion.

**Cost.** Only the first 400 bytes of a deleted sentence are searched.

**Test.** `TrackedChangesTest.NoPassageStartsInsideADeletion`.
