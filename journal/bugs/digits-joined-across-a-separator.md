# An integer property turned $975.50 into 97550

**Cause.** After "975", the model's best token is ".". The grammar rejected it, and the best allowed token was the first digit of the cents.

| Option | Result |
|---|---|
| No digit after any rejected token | "1,250" in the last property becomes 1, and "2 million" becomes 2 |
| Let the model write the separator, and remove it from the text | The text would depend on later tokens, so every reader of a record would need the grammar's state. Not built |
| One more forward pass, to see the digits after the separator | A second kind of decode step in the scheduler, the standby and `verify`. Not built |
| **Chosen:** no digit after a rejected token, unless that is a group separator or a magnitude | See below |

"," and "." have both meanings. The model copies such a number from its prompt, so the prompt's number with the same leading digits decides: "975,50 €" ends, and "12.500,00" continues.
Without one, they have their English meanings. If the grammar allows only digits, as a pattern for a telephone number does, the number continues.

The header's `grammar.ends_number_at_separator` turns the rule on, so records of 0.2.4 keep their tokens.

**Wrong guess.** That rule fixed the reported prompt, and none of seven other amounts. A model that reads `"type": "integer"` in its prompt drops the point by itself:
after "975", the 2B gave "5" a log probability of -0.0 and "." one of -3.8. So the prompt had to change too. Wrong values for five amounts with cents, on the 2B:

| The prompt's schema has | Wrong |
|---|---|
| `integer` | 5 |
| `integer`, and "Omit any decimals: 12.34 is 12" | 4 |
| `integer`, and "Rounded to a whole number" | 3 |
| `number` | 0 |
| **Chosen:** `number` with `multipleOf: 1`, which means the same as `integer` | 0 |

Forbidding every digit that follows a decimal point in the prompt was rejected: `rent_cents` has to be 97550, and still is.

Wrong integers for 16 spellings of a rent, greedy, as the only property and before a second one:

| Model | 0.2.4 | The sampling rule alone | With the prompt's change |
|---|---|---|---|
| Granite 3.3 2B | 7 and 7 | 7 and 7 | 0 and 0 |
| Granite 4.0 350M | 4 and 6 | 3 and 5 | 4 and 3 |

The 350M model miscopies digits, as in 34800 for $48,300, and still writes 97550 for "975,50 €".

**Regression.** The first rule also cut identifiers. With the pattern `^[0-9]+$`, the 2B wrote "415" for 415-555-0142 and "12" for 12-3456789. So "-", "/" and "." now continue if the prompt has
the same digits in an identifier, which is neither a decimal number nor two ascending groups. An integer needs nine digits for that, so the year of a date still ends.

**Limit.** A comma that the grammar accepts is JSON's own, so "1," before another property is 1. Neither model wrote that for any of these integers.

**A point between groups.** The 2B wrote the `number` 1.975 for "1.975,50 €" before a second property. The grammar accepts both separators, so no rule saw them.

| Option | Result |
|---|---|
| Reject the "." after "1" | One digit identifies no number: a section "1.1" in the prompt turns the rule off, and without one, an intended 1.5 becomes 15 |
| **Chosen:** after "1.975", force the remaining digits and an exponent, `1.97550e3` | Four or more digits identify the prompt's number, and no token is retracted |

Nothing is forced if the prompt also has "1.975" as a decimal number, or if the model ends after the 1.975 of "1.975.000", which is that amount in millions.
A request for "1.975,50 €" in thousands gets 1975.5 if the model starts it as 1.975

**Tests.** `src/engine/constrained_sampling_test.cc`, `tests/answers/test_integer_schemas.py`.
