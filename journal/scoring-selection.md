# Scoring selection steps

## Problem

Token agreement cannot judge selection, because a better answer disagrees too. A step needs decoded
answers to labelled questions, and with the 8B model one contract's 17 questions take about 17
core-minutes whole, 22 at 12% and 33 at 25%.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Lists and summaries, which a cluster reads whole | Score them as served; leave them out; force passages | Forced. As served they keep exactly 1 and raise the mean (0.960 becomes 1.000 for the 8B at 12%), and every change to the request classifier would void stored answers |
| Amendments | One text for each question; one text with all | One text, so that the questions share a prefill. A search for other questions with an amended figure as their answer found one, about an unrelated clause |
| The step's length | The exact mean; rounded to two digits | Rounded. It sets the token budget, so each added contract would otherwise change every prompt |
| Contracts | All 16 with hard questions; the 8 held back from tuning | The 8 for the 8B at 12%, and their first 5 and 4 in name order for 25% and the 2B, for lack of CPU time |

## What I got wrong

I expected 12% to lose about half of the reference chains, as an earlier ranking without two-hop links
had. It answered 14 of 16, and the whole contract 8. Only lists lost.

The whole-contract 8B scored 69.3% and the 2B 68.0%, where an earlier experiment on other
questions had 74% and 63%. The 8B got only 19 of 32 clause questions. I suspected that it begins with
neither Yes nor No, and wrote a scorer that compares the two logits. On eight short probes its first
token was always one of them, so that change was dropped. It was not checked on whole contracts.

## The measure is noisy for small counts

A capped ratio turns one answer into a large step when the whole document scores little. The 350M
model at 12% gains 10 points overall but scores 0.851, because of one amendment in 16 that it answered
from the whole contract. On the 8 held-back contracts it scored 0.838; the other 8 were added after
seeing that. The 8B at 25% went from 0.927 on three contracts to 0.962 on five. Ignoring tasks that the
model cannot do anyway would be steadier, and was not tried.

## Drafting, letters and scenarios

Routing made these kinds selectable, so they became tasks: three model-written requests of each kind for each contract, scored by the facts that the text must state. They were written
before any answer was seen. A mean over eleven tasks would hide a bad one, so the floor also applies to each of the three by itself. A step without such a task, as in an earlier table, serves every kind.

CPU time allowed only the first four held-back contracts, and not the 8B's step of 25%. The other steps of the 8B went from 0.948 and 0.960 to 0.952 and 0.980, on a different sample.
Letters are the weakest kind: they need an address and a period from distant places, and only half keep all their evidence at 8%. The 350M model's 25% fell from 0.814 to 0.701. I did not separate
the smaller sample from the new ranking and the note.
