# A `duration` string had wrong units

**Found by** a tester, as a lead, and reproduced with `granite-4.0-350m`.

**Symptom.** "1 year and 15 days" became "P1Y15M", "1 hour and 30 seconds" became "PT1H30M", and "90 minutes" became "P90M".

**Cause.** JSON Schema takes the format from RFC 3339, which skips no unit: only "P1Y0M15D" is valid. The unit follows its digits, so the grammar can only replace it. The model also writes invalid values such as "PT30D" without any grammar.

**Failed attempt.** A pattern that lets any unit be skipped gave the right "P1Y15D", "PT1H30S" and "P2W3D", but also "P30Y" for 30 days and "P6Y6M6W6D" for 6 months. Of 16 greedy answers, 4 were right with either grammar, and the new values are invalid for a strict validator.

**Cost.** None, since nothing was changed.

**Test.** An expected failure in `tests/known_bugs/test_known_numbers.py`.
