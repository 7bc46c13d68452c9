# A calibration table of 0.3.0 covered less than it was scored on

**Found by** the review of [the conditions of a score](../selection-score-conditions.md).

**Cause.** Such a table has only its prompts' mean length, and the limit was 4/3 of that. The sample contracts, which `calibrate` and a cluster's own calibration use by default, have a mean of about 6,800 tokens and a longest of 11,900.

**Fix.** A table with their 82 questions and 30 lookups gets 7/4 of its mean. The ratio was 1.73 for three tokenizers, before the three summary questions.

**Limit.** Nothing in the table gives the lengths of an office's own documents, and a guess would state a score that was not measured.

**Test.** `CalibrationTest.EarlierStepOfTheSampleContractsCoversTheLongestOfThem`.
