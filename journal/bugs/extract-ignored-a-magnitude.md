# `extract` confirmed 1.2 for "$1.2 million"

**Found by** the tester of clients.

**Symptom.** The 2B gave 1.2 for a number field, and the value had a page and no warning.

**Cause.** After the phrase and the amount had not matched, the last step looked up each word alone.

**Fix.** A number matches there only with the same magnitude, fraction or digit group after it. "100 m" without a currency is still 100.

**Second fix.** "415-555-0142" was rejected for "415 555 0142". The continuation can now follow any separator in the other text.

**Tests.** `FieldExtractionTest.GivesNoPageForAnotherDateOrSign`.
