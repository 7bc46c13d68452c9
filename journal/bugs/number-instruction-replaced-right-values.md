# The prompt's instruction for numbers replaced right values

**Found by** the tester of the [previous fix](grammar-replaced-right-numbers.md), with Granite 3.3 2B. An index "104.125" beside "1.975,50 €" became 104125, a Mexican "17.125" became 17125, and the string "Lei 8.245" lost its point.
"Miete: 1.250 €" was 1.25, and a tool's arguments had no stated values.

**Cause.** The prompt stated a rule, "Write each number without thousands separators", which the model applied to every number. It also stated a value that a guess of the language had chosen.

**Fix.** The rule and the guess are deleted from the prompt. It has one equation for each number whose form decides its value: `1.975,50 = 1975.50.` An amount in euros or an area with one point gets both values:
`1.250 = 1250 or 1.250, whichever is plausible.` Any other number is not mentioned. For tools, the same text follows the last user message, and their definitions are unchanged, so they share their cached context again.
The grammar is unchanged: it replaces no valid token, and its rule version stays 2.

**Choice of the wording.** Wrong answers for 49 model-written prompts, greedy, as the only property, before a second one and as a tool's argument: 144 in all. The last column counts those that are right without any instruction.

| For "1.975,50"; for "1.250 €" | Wrong | Made wrong |
|---|---|---|
| Nothing | 49 | |
| `Write the number "N" as V.`; `"N" means V if its point separates thousands, or N if…` | 20 | 9 |
| `"N" is the JSON number V.`; `…V or N, whichever is plausible.` | 15 | 3 |
| `"N" is European notation for V.`; `"N" can be…` | 18 | 5 |
| `N = V.`; `The point of "N" can be a thousands separator.` | 15 | 1 |
| `N = V.`; `"N" is N or V, whichever is plausible.` | 13 | 2 |
| **Chosen:** `N = V.`; `N = V or N, whichever is plausible.` | 7 | 0 |

A tool's equations got the prefix "Numbers:" afterwards, by which passage selection tells them from the question; that made 7 of its 49 answers wrong instead of 5.

**Wrong guesses.** "Write that number without thousands separators", which names its object, still gave 104125. Both values for every number with one point gave it too, and changed two of three strings.

**Result.** The [manual](../../docs/structured-output.md#numbers-with-points) has the counts for 44 other prompts, which were written before any experiment. The previous build had 23 of their 128 answers wrong, 10 of them by its instruction.

**Open.** Any text in a prompt can change an answer, and without one the 2B miscopies 30 of 42 amounts with a decimal comma. Forcing digits corrects those, but replaces right values, as 0.3.0 did.

**Tests.** `tests/answers/test_number_values.py` checks the answers of the 350M model. It omits two prompts that this model miscopies with any build: an English sentence with "1.975,50 €", and the Mexican one.
`src/api/requests/number_instruction_test.cc` checks the text.

**More than 16 numbers.** Deleting the rule left such a text with nothing, which a reading of the change found. For two lists of 20 amounts with "104.125" and "$480.50":

| The prompt has | Wrong amounts, of 12 | Wrong decimal numbers, of 8 |
|---|---|---|
| Nothing | 8 | 2 |
| All 20 equations; three and "And so on"; a pattern with an example | 5; 8; 7 | 3; 4; 2 |
| The rule | 2 | 5 |

So such a text keeps the rule, but only if it has no number with a decimal point that the rule could change.

**Cost.** The model miscopies more numbers with one point and no unit of money or area, for which a guess of the language had been right. The tester of this fix found that for "1.250 qm", which is now a unit.

**Integers.** An `integer` cannot take the model's point, so the grammar lets the model either continue or end the number. The 2B then wrote 750 for "7.500 piezas", and 17125 for the whole pesos of a Mexican "17.125".
Stating both values for such numbers corrected none of three wrong answers to five further prompts, and changed the string "8.245", so it was dropped. Forcing the third digit would replace a right 750, such as a tenth of that quantity.
