# The request for one cell of a review table

**Problem.** `extract` asked for all fields in one request, and invented a notice period for seven of seven contracts that have none.
Its check in code cannot see that: the model quotes a real clause, such as "10 days prior written notice of such breach", and the value is in it.

All runs used granite-3.3-8b-instruct with its real weights, on two nodes of four threads of a busy host. The contracts and labels are CUAD's (The Atticus Project, CC BY 4.0).
The seven fields were chosen before any run: date, governing law, renewal term, notice of non-renewal, notice to terminate without cause, insurance, and consent to an assignment.

## Layouts, on seven development contracts

Six have under 5,000 tokens, which was the first mistake. Each layout is one request for each field.

| Layout | Result |
|---|---|
| Question, instruction; the answer is the quote, then the value | All 5 notices of non-renewal. Short values. Absent clauses got a value from another clause |
| `is_stated` first, with a longer instruction | True in 14 of 14 cells, and worse quotes. Stopped after two contracts |
| The value first | Values without support, such as "30 days" beside a quote with ten |
| The question repeated as the answer's key, with the instruction before or after the question | 2 of 5 notices. We had expected the repetition to help |
| The first layout inside a key `answer` | 5 of 5, but whole sentences as values |

## A second request that reads only the quote

| Check, on 28 proposed values | Result |
|---|---|
| "Does the passage expressly give this answer to exactly this question? Yes or No" | Rejected a cure period and an audit notice as notice periods, a survival clause as a renewal term, and three sentences that only state an absence. It rejected at least one right value |
| JSON with a reason first, then a Boolean | Accepted three values that the first had rightly rejected, and takes about 50 tokens instead of 1 |
| Answer the question again from the quote, without the proposal (36 later values) | Corrected two Booleans, but accepted three notices that the first check had rejected |

The first is used. In the flex tier it waited up to 326 s behind the queued documents, so no cell appeared for minutes. With a long deadline instead, it takes 1 to 7 s.

## The first held-out run failed

It was stopped after 11 contracts of 8,000 to 10,600 tokens. 53 of 77 cells matched their label as text, and 60 by a model's reading. 5 of 31 absent clauses had an unmarked value. Those contracts then became development data.

| Cause | Change | Its own gain |
|---|---|---|
| The model quoted "may not be assigned without consent" and answered `false` | The answer is "Yes" or "No". The question also lost an ambiguous "or notice" | Not measured alone. 12 of 12 such answers were then right |
| In a long text it quoted the sentence beside the clause, so a right value was rejected as absent | The best passages are repeated before the question | On three contracts, three more right quotes and two fewer, of 21. That proves nothing; the [earlier measurements](../docs/internals/passage-ranking.md#measurements) of passages decided. A row takes about 145 s instead of 85 |
| The same | A lossless plan | Still the neighbouring sentence in two of three such cells. Not used |
| A rejected "Yes" was right in 4 of 4 cases | It is marked instead of dropped. Every rejected quote is shown as the closest passage | 4 of 77 cells |

## The check's probability

The first run and the development contracts left 18 accepted periods, of which 6 were labelled absent.

| Check | Wrong ones caught | Right ones lost |
|---|---|---|
| A stricter wording | 2 of 6 | 0 of 12, but one at a probability of 0.55 |
| A choice between unrelated, similar and exact | 2 | 0 |
| **The same wording, with a mark if "Yes" has under 0.98** | 3 | 0; the lowest had 0.993 |

The other three confuse a notice of non-renewal with one to terminate without cause, and the model is sure of them.

## The second held-out run

It was planned for 30 other contracts, shortest first, and stopped after 11 for lack of time. The first five were seen before the threshold was chosen, but not used for it.
Of 77 cells, 62 were right (9 with a mark), 8 wrong with a mark, 3 wrong without one, and 4 "Not found" for a labelled clause. A row took about 135 s.
That misses both goals, 90% right and under 5% of absent clauses with an unmarked value. The share of right cells did not measurably rise from the first run.
The threshold alone reduced the unmarked values from 8 to 3 of 27, and marked three right dates.

| Field | Right of 11 |
|---|---|
| Governing law; renewal term; insurance | 11 each |
| Date; notice without cause; assignment | 8 each |
| Notice of non-renewal | 5 |

Not tried: reading only selected passages, which scores higher than the whole contract on other questions, and a second attempt after a rejected quote.

## The third run, with three models

It followed [the fix that keeps a rejected value](bugs/rejected-value-read-not-found.md), and changed nothing. [The manual](../docs/reviews.md#measurements) has the counts.
The earlier runs did not record their contracts' names, so this one took the ten shortest above their 10,600 tokens. One development contract's length is unknown, so it could be among them.
They are those of PennTex, USA Synthetic Fuel, XpresSpa, Beyond.com, Vertex Energy (operations), Bicycle Therapeutics, Corio, SPI Energy, Reynolds and On2.

| Column | Question |
|---|---|
| Text | What is the date of this contract? |
| Text | Which state's or country's law governs this contract? |
| Text | How long is each renewal term of this contract? |
| Text | How much notice must a party give to stop this contract from renewing? |
| Text | How much notice is needed to terminate this contract without cause? |
| Yes or no | Must a party maintain insurance? |
| Yes or no | Does an assignment of this contract need the other party's consent? |

The 350M ran on two nodes of one thread and the 2B on four. The 8B filled PennTex on three nodes, until the host ran out of memory, and then XpresSpa and Beyond.com on two nodes of two threads.
Rows that were unfinished when time ran out are not counted, nor two further rows of the 350M. The host was too busy for timings. A marked "No", or a marked sentence that states an absence, counts as right for an absent clause.

- The 350M's check confirmed no value at all, and 19 of its 20 Yes or no cells read "Not found", 11 of them wrongly. Its first answers were not examined.
- The 2B gave a confirmed "No" for three assignments that need consent. In two, the quotation itself says so. That is the inversion which the change to "Yes" and "No" had removed for the 8B.
- The 8B still takes another notice period for one without cause, in all three contracts that CUAD labels as having none.

An earlier run of `ask` by sections, with granite-4.0-350m on six one-thread nodes, read 154,000 tokens in 45 sections in 93 s. That model's summary was too vague to use.
