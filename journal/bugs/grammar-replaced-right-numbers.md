# The grammar turned a right 4.125 into 4125.36

**Found by** the conversations tester, with Granite 3.3 2B: in the CSV row `Acme,4.125,36`, in a JSON array, and for a unit price of 1.25 beside "1.250,00 €". An `integer` for "1.250 m²" was 1.

**Cause.** Release 0.3.0 forced the rest of a prompt's number once the model had written its first four digits ([digits-joined-across-a-separator.md](digits-joined-across-a-separator.md)), although the grammar allowed the model's token.

| Option | Result |
|---|---|
| Force digits only beside a currency | The unit price of 1.250 is beside one |
| Force them only after a rejected "," | Before a second property, the comma is valid. A resume could not tell the forced 1.9755 from the model's own |
| Force nothing | 14 of 32 answers wrong: the 2B copies "1.975" |
| Force nothing, and state "Numbers have no thousands separators: 2.468,10 € is 2468.1" | 4 wrong, two of which copy the example |
| Force nothing, and always state "Write each number without thousands separators." | 2 wrong. It was merged, and the earlier bug's script then failed: an `integer` for $975.50 was 97550 again |
| State that in each `number` property | 2375 for "2.375 acres" |
| Always state "Write each number with its decimal point, but without thousands separators." | 13 of 52 wrong, as without it |
| **Chosen:** force nothing, and state the short sentence only if the messages have point groups or a decimal comma | 4 of 52 wrong |

The 32 answers are 16 prompts (CSV, JSON and prose in six languages), greedy, with the number as the only property and before a second one. The 52 add ten prompts, mostly integers. The wording was chosen on them.

**Fix.** No allowed token is replaced. In such a conversation, a schema with a numeric type has that sentence in its description; other prompts are as before. After a rejected point, an integer continues only if the number is well formed,
is no field of a CSV row and no percentage, and the prompt has a number that can only have point groups or a decimal comma.

**Cost.** About ten prompt tokens, and such a conversation does not share the cached context of other tool definitions. The model still miscopies some amounts, such as 1.9755 for "1.975,50 €" in an English lease, and nothing corrects that.
The old rules stay as `number_rule_version` 0, so that records of 0.3.0 resume and verify. Nodes report their version, and a new answer has the lowest: a takeover or a worker's audit needs equal tokens.
An activated protocol version would have left a new cluster with the old rules for its first seconds.

**Tests.** `src/engine/constrained_sampling_test.cc`, `src/cluster/sampling_agreement_test.cc`, `tests/answers/test_integer_schemas.py`.

## The model still miscopied, and "1.250 m²" was 1

The grammar cannot correct 1.9755: it is the right value of "1.975,50 € in thousands". So the schema's description now states each value: `"1.975,50" means 1975.50.`
A single point counts only if its sentence has an accent or a function word of a language with a decimal comma, and no English function word. An `integer` continues there too, as `number_rule_version` 2.

Wrong answers of Granite 3.3 2B, greedy, for 72 model-written prompts in nine languages, as the only property and before a second one. A third have a decimal number or ask for a derived value.

| Prompts | The short sentence alone | With the values |
|---|---|---|
| 48 on which the wording was chosen | 15 of 96 | 0 |
| 24 later ones | 9 of 48 | 2 |

| Failed attempt | Result |
|---|---|
| "In JSON, 1.975,50 is 1975.50."; only the values; a sentence about the separators | 7, 4 and 5 of 48 wrong, against 0. The first also gave 3400000 for an amount in millions |
| The values without the short sentence | 12 wrong, against 2 |
| Any accent, or "de" and "von", as evidence of the language | A bond's price in "Société Générale 101.250" was stated as 101250. Names no longer count |
| The first 16 values of a longer list | The model copied a stated value for an unstated one. A longer list now gets none |
| The values for a tool, in its description or after the question, in eight wordings | 8 to 11 wrong, against 12, but right unit prices and millions became wrong. Tools keep the short sentence, and have 11 of 72 wrong |

**Cost.** About 20 prompt tokens for each number. One answer for "7.250.000,00 €" in millions became wrong. Mexican Spanish has a decimal point, so its "2.375" is stated as 2375, unless the text also has a number such as 1,250.75.

**Open.** A tool's argument, and a value of a text with more than 16 such numbers, can still be miscopied. In an English sentence, "1.250" is a decimal number.

**Tests.** `src/api/requests/number_instruction_test.cc` requires the exact value for each spelling that the test of the old rule had. That test cannot hold under the current rule, since its inputs are those of `NeverReplacesAValidNumber`.

**Regression, found by the tester of that fix.** The 2B wrote the string "123456789" for "CPF 123.456.789-09", whose value was stated. A number with several points now needs decimals or a currency, and one that is joined to other characters is left out.
A schema with a string also says "Copy the text of strings unchanged." Of 16 quotations beside a number, 4 kept the amount's spelling with the short sentence alone, 8 with the values, and 12 with both sentences. The amount in millions is now wrong in both its schemas: 3 of 144.

That tester also got 48050 for "$480.50" beside "EP 1.234.567" or "80,50 €", which 0.3.0 answers right: either added the short sentence. It now needs an amount with point groups. "€4.125" is one only beside a decimal comma, because it turned "€80.50" into 8050 too.
"hat", "façade" and "José" no longer show a language, and "CHF" shows a decimal point.

**Still open, found by that tester with the 2B.** These are costs of the instruction; 0.3.0 answers the last three right. `tests/known_bugs/test_known_numbers.py` has them.

| Text | Answer | Why |
|---|---|---|
| "Miete: 1.250 €" | 1.25 | It has no sentence and no decimal comma. Counting every such amount turned "€4.125" into 4125 |
| An index "104.125" beside "1.975,50 €" | 104125 | The short sentence applies to every number. Without it, 12 answers were wrong instead of 2 |
| "Lei 8.245", as a string | "8245" | A statute's number has the form of an amount |
| Mexican "17.125 pesos por dólar" | 17125 | In Spain, that is its value |
