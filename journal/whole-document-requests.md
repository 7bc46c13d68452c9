# Recognising requests about the whole document

## Problem

A summary from 12% of a contract is wrong and looks right. A question about a clause that is read whole
only misses its deadline. The goal was to recognise 98% of the first kind and mistake at most 5% of the
second, with nothing but the 33M encoder.

## Options

All are logistic regressions, trained at load time on `request_examples.txt`, behind a few phrases that
decide alone. All requests are model-written. The table has 490 training examples, 100 other requests
of each kind, and a threshold of 0.27.

| Features | Whole-document requests missed | Clause questions mistaken |
|---|---|---|
| The embedding, and counts of task, topic and unknown words | 3 | 15 |
| With word and word-pair indicators | 3 | 12 |
| With the mean state of the content words instead | 3 | 15 |
| With each token's nearest token in the examples of each class instead | 2 | 9 |
| **That, with two patterns: a reference to the document, and a yes-or-no question about a topic** | 2 | 6 |
| The embedding and nearest tokens, without the word lists | 0 | 8 |

The last row is simpler, but in five-fold cross-validation on all 690 it misses 10 and mistakes 48, against
3 and 29. That is 8% of clause questions, more than the final test set shows, because the examples include
deliberate traps such as "What is the list price?".

## Wrong guesses

- The embedding alone would do. At the threshold that recognised 97%, it mistook a quarter of the clause
  examples: E5 encodes "about a contract" far more strongly than "about all of it".
- Word lists would close the gap. They cut that to 13% in cross-validation, but a fresh set gave 18%, since
  the lists had been written with the examples in view. Topics are an open vocabulary. Whole-document
  requests are nearly a closed one, and the distance from it is what generalises.

Two test sets were used up this way and became examples. The third, `held_back_requests.txt`, was written
after the features and the threshold of 0.33 were fixed, and nothing was tuned on it.
