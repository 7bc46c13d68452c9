# A redraw ignored the model's best tokens

The tester of the [new parser](schema-resource-bounds.md) compared its answers with those of release 0.2.0. They differed at temperature 1 from 150
objects in an `anyOf`. Records of 0.2.0 with such a schema, or with a `maxLength` above 128, failed `seqsplit verify`. No release had this bug.

## Cause

The search for the best allowed tokens went by token ID and stopped at its step limit, so it kept the lowest IDs. Each rejected first byte cost a
pass over all parser states. The grammars that 0.2.0 stored for long strings have 128 states for each byte.

## Fix

One pass lists the bytes that can follow a position, so a rejection is free. After 65,536 steps the search sorts the remaining tokens and tests the best
ones first, so that its limit omits the worst. With only that, 300 alternatives and a `maxLength` of 1,000 still changed tokens, so the limit is four times as high.

## Cost

With 670 alternatives and random weights, a token takes 47 ms instead of 14, of which the model takes about 6. With 400 it takes 25 ms; 0.2.0 took 148.
An ordinary greedy step takes about 0.02 ms longer. A search that reaches the limit still draws among fewer than 64 tokens.

## Tests

`test_redraw_among_many_alternatives_equals_a_full_search`. A vocabulary of single bytes is too small to show the bug.
