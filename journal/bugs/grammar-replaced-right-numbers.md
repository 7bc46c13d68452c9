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

**Open.** An `integer` for "1.250 m²" is 1 if the prompt has no other such number, because "2.500 acres" has the same form.

**Tests.** `src/engine/constrained_sampling_test.cc`, `src/cluster/sampling_agreement_test.cc`, `tests/answers/test_integer_schemas.py`.
