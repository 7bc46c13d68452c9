# A step number joined the number beside it

**Found by** the tester of the converters' fixes.

**Symptom.** A large "4" that touched "12 months" read "412 months", without a warning.

**Cause.** A large digit without a gap was always a drop cap.

**Fix.** It stays separate if the page has the previous or next digit in the same size, unless a point or comma follows. A large digit before a number always gives the warning about digits.

**Cost.** Two drop caps that are consecutive digits are separated from their numbers, with the warning.

**Tests.** `test_consecutive_large_digits_are_step_numbers` and `test_large_digit_that_touches_a_number_has_a_warning`.
