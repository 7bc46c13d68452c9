# The ZIP code 07102 became 0

**Found by** the clients tester, with Granite 3.3 2B and an `integer` or `number` property.

**Cause.** JSON allows no digit after a leading zero. The model copies the "0", which is valid and is delivered, and the grammar then has to end the number.

| Option, on eight model-written prompts in up to three forms | Wrong numbers, of 12 | Strings made wrong, of 6 |
|---|---|---|
| Nothing | 11 | |
| State `07102 = 7102.` | 0 | 1 |
| State `07102 = "07102" as a string, or 7102 as a number.` | 2 | 1 |
| Reject the first "0" | Not built: it would replace a right 0 or 0.5 | |

**Fix.** The prompt states the first equation, but only if a numeric property's name is that of an identifier. Many contracts have such a code, and for other schemas the equation could only do harm.

**Regression, found by the tester of that fix.** A name only had to contain such a word, so beside `number_of_shares` the string "01234567" lost its zero, in 4 of 5 prompts with the 2B. Sixteen codes also displaced an amount's value.
The name must now end with the word, the schema must have no string, and amounts have precedence. A visible 0 does less harm than a plausible string.

**Open.** A property with another name, or beside a string, can still get 0. The 350M model wrote 71 for a format despite the equation, so its test uses a tool.

**Tests.** `NumberInstructionTest.StatesALeadingZerosValueOnlyForANumericIdentifier`, `tests/answers/test_number_values.py`, and an expected failure in `tests/known_bugs/test_known_numbers.py`.
