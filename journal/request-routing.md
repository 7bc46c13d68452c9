# Routing by the model's own state

**Problem.** Word lists and a regression on the sentence encoder read 45% of ordinary requests about passages whole, and still answered counts
[from passages](bugs/count-from-passages.md). Each repair of one error caused another. [Two probes](../docs/internals/routing.md) replace them.

## The prototypes

On 200 held-back requests, with 8 cores:

| Router | Selected, of 132 | Wrongly, of 68 | Time |
|---|---|---|---|
| Release 0.2.4, from the page; as unlabelled text | 73; 49 | 1; 0 | |
| Regression on the sentence embedding | 111 | 8 | 3 ms |
| The 8B's own verdict | 108 | 3 | 137 ms |
| Regression on its mean state after 8 layers | 130 | 3 | 28 ms |
| Regression on its last state after 20 layers and a prompt with examples | 129 | 0 | 93 ms |

The last still selected 7 of 40 exhaustive questions, so the training set got about 480 counts and exhaustive questions, and lookups in the same words.

## Features

The share of the positive class that passes in five-fold cross-validation, at 1% false positives for requests and 0.3% for lines. This first training set had the hard follow-ups described below.

| Probe and depth | Last token | Mean | Both |
|---|---|---|---|
| Requests, 8B, 16 layers | 70.1% | 73.5% | 77.6% |
| Requests, 8B, 20 layers | 70.2% | 73.0% | **74.3%** |
| Requests, 8B, 24 layers | 69.0% | 71.5% | 76.0% |
| Requests, 2B, 20 layers | 66.7% | 65.7% | **71.9%** |
| Requests, 350M, 7 layers | 22.4% | 27.8% | 32.9% |
| Requests, 350M, 14 layers | 30.2% | 36.9% | **48.3%** |
| Lines, 8B, 4 layers | 76.1% | 94.1% | 88.5% |
| Lines, 8B, 6 layers | 84.1% | **95.3%** | 92.4% |
| Lines, 8B, 8 layers | 74.4% | 94.1% | 92.5% |

On the later set, joining the states of layers 16 and 20 gained 0.9 points, and weight decays from 0.003 to 0.2 changed nothing. Neither was adopted.

## Wrong guesses

- **A follow-up needs the earlier request in its input.** The earlier request leaked into the state: at a logit of 1.5, only 80% of the new questions passed, against 93% alone, and 3.8% of the
  whole-document ones, against about 1%. Each request is now classified alone, and a second head says whether it continues the one before, whose scope it then inherits. That is also cheaper, and cacheable.
- **Any two requests can be joined into an example.** "Put this in French" changes its meaning after a question. Joining only explicit ones, with punctuation, cut the selected combinations from 8.1% to 3.3%.
  But it taught the 350M that "this contract" means all of it, until about 40 lookups with those words were added.
- **The request alone decides.** "What is the balance for Okafor Legal?" is one clause of a contract and every row of a ledger. Of 30 hard requests about 100 invoices, 6 were selected. In the median 4,000-byte window of
  each of 58 contracts, 69% to 88% of the pairs of words are distinct. A document with under half counts as a list of records, and needs a record's number in the request. None of the 6 is selected now.
- **A sample of the requests trains the line probe well enough.** It missed 2 of 120 requests of the office mix, and with all of them 1. That change was made after the first measurement on the mix.

## The threshold

It lets through 1.25% of the held-out whole-document examples, which is a logit of 1.13 for the 8B. It was set before the office mix was measured, and no example was written from that mix's errors.
The goal there was 93%, and 71 of 81 is 88%: the probe misses eight, and the language check two. Four of the eight have a positive logit, but at a threshold of 0,
4.4% of the exhaustive examples pass instead of about 2%. More examples are the next step, with a new mix to measure them.

## A second round of examples

The probe took the kind of a contract for a topic: "Summarize the supply contract in under 100 words" was one of 7 errors among the 200 whole-document validation requests.
I wrote 120 held-back requests, and then about 260 examples: named kinds of contract, the same task for a clause and for the document, opinions on a clause, scenarios and letters.

| 8B | Threshold | Validation: of 160 passages, of 200 whole | Held back: of 60, of 60 | Office mix: of 81, of 39 |
|---|---|---|---|---|
| Before | 1.13 | 158, 7 | 53, 1 | 71, 0 |
| With those, and [translation](request-translation.md) | 1.60 | 158, 1 | 54, 0 | 74, 0 |
| 240 more, mostly about passages and with parties' names | 1.49 | 159, 5 | 56, 0 | 75, 0 |
| **144 more, over half of them opinions and exhaustive questions** | 1.95 | 157, 1 | 54, 0 | 74, 0 |

These are all runs on the office mix, whose errors I did not read. **74 of 81 is 91%, so the goal of 93% is missed.** Further examples moved the probe along one trade-off instead of improving it,
and I kept the fit with the fewest wrong answers and the widest margin. A Gaussian kernel gained 0.3 points in cross-validation, and the mean or the last state alone lost 1.5 and 6.6.
Joined requests set the threshold: at a logit of 1.5, 3.6% of the composed whole-document examples pass, against 0.6% of the single ones.

I had read a sixth of the validation set's whole-document requests, and the last examples follow its errors, so its gain is no held-out figure.

One question as unlabelled text, before and after each of 55 CUAD contracts, was selected in 108 of 110 cases.

## The key's deadline

A key's longer deadline applies as soon as a long prompt has no selected variant, and not after a refusal, which would count the request twice. Its first token is still late after the cluster's deadline.
