# A vocabulary read that ended during the exit crashed the process

**Found by** the test suite: the test of a hung vocabulary read crashed in 14 of 16 concurrent runs, after it had passed.

**Cause.** The read's detached thread also hashed the file, while the exit was cleaning up OpenSSL.

**Fix.** That thread only reads, and the first caller hashes and parses. **Cost.** The file's bytes stay in memory beside its decoder.

**Test.** `VocabularyArchiveTest.HungReadTimesOutAndDoesNotBlockTheCurrentVocabulary`.
