# A constrained string was cut at a quotation mark, or lost its accents

The manual stated that a string with a pattern, or a length bound above 128, has no `"`, `\` or line break: a model that wanted to quote
something ended the string there. The clients' tester found that `minLength: 1` turned "José Muñoz" into `Josue Mu"`: after the backslash of
`\u00f1`, the grammar allowed only `"`, `\`, `n` and `t`.

## Cause

XGrammar matches a pattern against unescaped text only. The pattern for lengths listed four escapes, and none above 128, where the
library keeps 128 parser states for each byte of a repeated group.

## Fix

Each class of a pattern that has a character which JSON writers escape becomes a placeholder. The compilation replaces it with one shared
rule for all spellings of its characters, `\uXXXX` and surrogate pairs included. A length is a repetition of the class of all characters.
A count above 128 is split into its hexadecimal digits, so a byte has a few states whatever the bound.

Writing the escapes into the pattern itself would have taken 3 KB for each long string in every record's header.
The library's second pattern parser, which this path uses, reads `[\^a]` as a negation and rejects `\@`; both are rewritten first.
It [misread other classes too](pattern-classes.md).

## Tests

`JsonSchemaTest.EnforcesWhatTheLibraryAloneWouldNot` and `AllowsExactlyTheLengthsOfALongRange`, and `tests/answers/test_random_schemas.py`.
