# A date after a number had no page

**Found by** the last tester of the results' repairs.

**Symptom.** `extract` did not confirm the date of "$1,500 | 03/01/2027". Release 0.3.0 did.

**Cause.** The check for conflicting dates read any three numbers as a date, here 1500-03-01, and skipped the real one.

**Fix.** Three numbers are a date only with a month's name or two equal separators, and the last of them can start another date. "2027年3月1日", which the same check rejected, is a date too.

**Tests.** `FieldExtractionTest.GivesNoPageForAnotherDateOrSign`.
