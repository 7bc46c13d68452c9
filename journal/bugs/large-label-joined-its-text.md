# A large letter was joined to the word beside it

**Found by** the tester of the converters' fixes.

**Symptom.** A large "Q" before "WHAT" read "QWHAT", and a monogram before its firm's name "MMORGAN".

**Cause.** Only "A" and "I" could be words by themselves; any other letter was a drop cap.

**Fix.** A letter stays separate from a word that starts with it, or from an English word of four letters or more, unless both together are a word. "Q" is treated as "A" and "I" are.

**Test.** `test_drop_cap_starts_the_first_line`.
