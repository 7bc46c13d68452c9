# A resumed flex response ran ahead of other work

**Found by** the history tester, in the code. A background flex response whose gateway restarted was rebuilt like an ordinary request, and got a standby and span files.

**Cause.** Only the first gateway's memory had the tier.

**Fix.** A resume reads it from the record's metadata, where earlier releases wrote it too.

**Test.** `GenerationTest.ResumesAFlexResponseInItsClass`.
