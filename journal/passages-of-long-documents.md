# Passages of long documents

## Problem

A step was a share, so 8% of 100,000 tokens was 8,000, and was predicted at 6.8 s on six machines. A question needs no more text because its document is longer.

## Measurement

Eight held-back contracts of about 12,000 tokens were joined in twos, fours and all together, as one document. The table counts the 76 model-labelled questions that keep all their
evidence. It is pessimistic, since "the survival clause" then has several matches. Scenarios get twice the tokens. No answers were generated.

| Document | 960 tokens | 1,440 | 1,920 | 2,400 | 3,000 | 7,680 |
|---|---|---|---|---|---|---|
| One contract | **60** | 67 | 70 | | 73 | |
| Two | 49 | **60** | 65 | | 67 | 76 |
| Four | 40 | 48 | 55 | **59** | 62 | 73 |
| Eight, near 100,000 tokens | 32 | 38 | 42 | **51** | 55 | 67 |

Four real contracts of 25,000 to 31,000 tokens keep all 18 lookups at every count, and 15, 19, 21, 22, 24 and 31 of CUAD's 37 clause questions.

## Decision

I first capped each step at its count for 12,000 tokens, which makes every length equally fast. The first column shows the price: half of the evidence, under
an unchanged `selection_score`. So the count is constant only up to 16,000 tokens, then grows at three quarters of the share, and stops at 2,400 for each document. The smallest
step then follows the bold figures. It holds its quality to about 50,000 tokens and keeps 85% of it at 100,000.

A long document therefore never reads more than the largest step of a standard contract, 3,000 tokens, but it has no step as fast as that contract's smallest.
The cap yields to a long system message, which would otherwise rule out a step that its share permits.
