# Digests for requests about a whole document

## Problem

A third of an office's requests concern the whole contract. Six machines need 17 s to read 12,000 tokens, and their limit is 9.8 s, so no tuning starts such an answer in 4 s.
But the 8B's answers from the whole contract state only two fifths of the labelled facts. A prototype that kept 3,000 tokens stated as many, with twice the wrong section numbers and a
quarter more false statements. It also learned from the requests that it was measured on, in other contracts.

A digest had to be kept ranges of the prompt, so that records, recovery and `verify` stay as they are. It can therefore only omit text: it cannot write a label such as "Section 4(c)".

All labels and requests below are model-written. The contracts are from CUAD (The Atticus Project, CC BY 4.0).

## What matters in a contract

Each sentence of 14 contracts, later 19, was labelled as a key term, a risk, a deadline or an amount. None of them is among the six of the evaluation requests. The table has the share of the labelled
sentences in the best 1,500 tokens, by five-fold cross-validation over the first 14.

| Features | Key terms | Risks | Deadlines | Amounts | Mean |
|---|---|---|---|---|---|
| 27 patterns, length and position | 48 | 37 | 78 | 78 | 60.2 |
| The embedding minus the document's mean | 53 | 43 | 81 | 86 | 65.8 |
| **Both** | 60 | 45 | 83 | 88 | 69.0 |
| Both, and the section's mean embedding | 58 | 43 | 83 | 89 | 68.2 |
| Both, and the section's or the whole sentence's patterns | 59 | 45 | 82 | 88 | 68.5 to 69.0 |
| Both, and 2,851 words and word pairs | 60 | 47 | 84 | 90 | 70.2 |
| CUAD's own labels, of three times as many contracts | 47 | 36 | 28 | 38 | 37.2 |
| A fifth of CUAD's regression mixed in | 59 | 44 | 83 | 88 | 68.5 |

- I expected CUAD's labels to be the base. They mark categories for due diligence, such as most-favoured-nation clauses, and no fees or deadlines. They added nothing, so the product does not use them.
- The vocabulary gains one point for seven times the weights, and was left out.
- Labels are the limit: 3, 6, 9 and 12 training contracts keep 47, 49, 50 and 52% of key terms and risks. With 19 contracts, `fit_salience` gives 60.9, 48.3, 85.5 and 90.4%.
- Risks stay hardest. Their sentences alone take 1,860 tokens of a contract, and what makes one a risk is often its number or a comparison with a distant clause, which a sentence's embedding lacks.

## What each part gains

Evidence kept in 2,000 tokens, with one part changed. The first set is the labels of five contracts that the regressions had not yet seen. The second has 14 checklists that were built from CUAD's categories,
9 requests for a list, and 45 paraphrased or two-hop questions, which stand for requests that the probe is uncertain about.

| Change | Four labelled kinds | Checklists | Lists | Questions |
|---|---|---|---|---|
| **None** | 74.4 | 57.5 | 76.8 | 97.7 |
| No salience | 38.5 | 52.9 | 78.3 | 98.8 |
| No relevance for the request | 74.4 | | | |
| No search for each item | | 46.6 | 76.8 | 97.7 |
| No enclosing headings | 76.3 | | | |
| No lead-ins, back references or exceptions | 75.6 | | | |
| Neither of those two | 77.4 | | | |
| No titles of omitted sections | | 59.9 | | |
| Salience to the power of 0.7; of 1.5 | 72.7; 74.3 | | | |
| Relevance multiplied by salience, to keep boilerplate out | 73.8 | 56.5 | 68.7 | 95.5 |
| A fixed cost of 40 tokens a clause instead of 10 | 74.3 | | | |

So the headings and the context that guard against wrong numbers and missed exceptions cost 3 points of evidence, and the titles of a checklist 2.4.
The request's own words gain nothing on generic requests, and "section" or "time limits" in a request attract the clauses on headings and on time being of the essence. They stay, with a small weight, for requests that name a topic.
Flattening the relevances with an exponent of 0.5 or 0.7, for questions with many answers, changed nothing either. The weights of the four saliences for each kind were set once, by judgement.

## True section numbers

Passages keep only the last numbered heading. In a digest that gave wrong citations in seven ways. Reading real digests showed the first five, and graded answers the last two:

| Text | What the model saw | Rule |
|---|---|---|
| A sentence of paragraph (d) | The letter of the last kept paragraph | Lettered paragraphs are headings if they are in sequence. One letter may be missing |
| A list "1. 2. 3." inside section 5 | Section 3 | A restart without a title is a nested list |
| "3 CONFIDENTIAL" at the top of a page | Section 3 | A bare number before a word that recurs so is a page's |
| A sentence that ends with the next paragraph's letter | That letter before the next kept text | It is cut off |
| "; and 3.10 The Distributor" | Section 3.9 | It is a heading if it is in sequence |
| A page's "11" on the line before a clause | Section 11 | It is cut off |
| "7. a. Severance", or "Addendum 1" | The section before it | These are headings |

The sentence splitter could not change, because that would void every score of passages. So the outline is a stack of open headings that is built from its results.
An exhibit's name in a list of attachments would enclose the rest of the body, so a number that continues the body closes it.

The first digests also spent their last tokens on page footers, which have a date and a name, and kept lead-ins such as "shall: [...]" without any item.

## The note

The 8B answered up to eight requests of my own from the same digests of 2,040 tokens. These are single answers, so they show only large effects.

| After the digest | Answers | Result |
|---|---|---|
| The note of passages: "These are only excerpts. If something is not in them, say ..." | 6 | Three open with "the provided excerpts" or "an excerpt", and a memo ends with a paragraph about them |
| "State their exact figures ... Add no closing remark" | 6 | Dense: ten risks instead of seven. **But the requested table became a list**, and two still end with what is missing |
| "In the form that is requested, cover every point ... no introduction" | 6 | The table became a list again |
| "Be concise ... Use the layout that the request asks for, such as a table or a letter" | 5 | Tables stay, but a summary became one too |
| **"These excerpts have the key terms, whose exact figures and periods matter. Do not comment on what they omit, unless ..."** | 5 | The request decides the form. No answer mentions excerpts |
| That, with "Many short points are better than a few long ones" | 6 | No more points, and one preface |

The model obeys the last instruction about form that it has read, so a note that gives one overrides the user. One checklist was answered under four of the notes, though not the chosen one. Under two,
the model wrote "The agreement does not explicitly provide for ...", which the note forbids. So a note reduces such claims, and only the reply's statement of what was read covers the rest.

## Which kind, and when every word is needed

The routing probe got seven more heads, from its 1,560 examples of whole-document requests, which were labelled by kind, and 70 new ones. Requests about passages count as exhaustive questions there,
so an uncertain request gets a digest that is mostly its own passages, where it was read whole before. [The encoder alone](whole-document-requests.md) had already proved a poor classifier of requests.

Of 200 validation requests about a whole document, 46 are taken to need every word. Of those with a logit above -2.5, which I read, every translation, proofreading, rewriting and comparison is among them, except
"Amend the contract so that it favours the buyer", which gets a risk review's digest. Of 120 office requests, 73 get passages, 40 a kind of digest and 7 every word. Those 7 bound the on-time share at 94%.
The new fit recognises 89.5% of the requests about passages, against 90.0%. Its first head gives passages to 2 of those 200, against 1, and to 4 of the 36 evaluation requests, as the old fit does.
On a running cluster, the old fit had selected 66 of the office's 81 requests about passages, 52 of 60 held-back ones, and 5 of 299 that join both kinds. That was not measured again.

## Results on the evaluation requests

| Evidence of 36 requests on six contracts | 1,500 tokens | 2,000 | 3,000 | Risk reviews at 3,000 |
|---|---|---|---|---|
| The prototype, whose size excluded the template and the request | | | 69 to 72% | 44 to 57% |
| The first version | 52% | 62% | 74% | 59% |
| **With lists, and 19 contracts** | 53% | 66% | 76% | 59% |

From the first version at 2,040 tokens, the 8B stated 36.9% of the facts of 21 of these requests, against 39.9% from the whole contract. Summaries gained (65 against 47%), and exhaustive questions (21 against 46%) and
checklists (38 against 54%) lost. Its errors showed a lead-in without its items, and that an exhaustive question lacked the draft model's headings. Those two were fixed, and no weight was changed, but these
requests are no longer a clean test.

The second version was scored at 3,000 tokens on 120 requests about 20 other documents. Of those, 2 were routed to passages and 4 to every word. The answers to the other 114 stated 56.3% of the facts, against 48.8% from the whole document.
They had 32 wrong section numbers among 249 citations, against 18 among 134. Twenty were in documents that are not contracts, which therefore get no digest. The errors in contracts led to the last two rules for section numbers.

| The third version, 88 requests about contracts | Digest | Whole contract |
|---|---|---|
| Facts, of 641 | **345** | 292 |
| Wrong section numbers | 9 of 164 citations; 12 before those rules | 8 of 101 |
| False statements | **65**; 67 before | 52 |

The answers that those rules changed were not graded blind, and the rules came from this set, so the fall from 12 to 9 proves nothing. The difference in false statements has a 95% interval of -8 to +34.
They are mostly wrong verdicts of checklists, and claims about omitted clauses, which no heading repairs. **Two targets were missed**: no more false statements than from the whole contract, and 48% of the facts
of the 36 hard requests, where the 31 with a digest have 42.1%, against 37.7%.
[Accuracy](../docs/accuracy.md#selection-steps) has the scores that decide which kinds get a digest.

## What stands in the way

- The model stated about three fifths of the facts whose evidence it read, so a point of evidence gains less than a point of facts.
- Risk reviews need more labels, or a model that reads a clause with its context. Each three contracts gained about one point.
- A document that nests lists of plain numbers shows their depth only by indentation. That belongs to the end of the sentence before, so after a gap item "4." looks like section 4.
  A heading should keep its line's indentation. That changes the digests, and so needs new scores.
- A digest of 2,040 tokens, which six slow machines read in 4 s, did not keep the facts in its first version. The later ones were not scored at that size.
- In filings with ragged indentation, runs of spaces take tokens too. Dropping them would insert a gap marker at each.
- The regressions have seen only English contracts, and one of employment.
