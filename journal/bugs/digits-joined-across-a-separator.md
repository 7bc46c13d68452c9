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

Wrong integers for 16 spellings of a rent, greedy, as the only property and before a second one:

| Model | 0.2.4 | Now |
|---|---|---|
| Granite 3.3 2B | 7 and 7 | NEW2B |
| Granite 4.0 350M | 4 and 6 | NEW350 |

**Limit.** A comma that the grammar accepts is JSON's own, so "1," before another property is 1. Neither model wrote that for any of these amounts.

**Tests.** `src/engine/constrained_sampling_test.cc`.
