# Accented letters in a pattern's class gave invalid answers

The tester of the fix for [escapes in strings](escapes-in-constrained-strings.md) sent 100 patterns to release 0.2.0 and to the fixed build.
`[éa]` matched only U+0E9A, and `[À-ÿA-Za-z]` allowed Cyrillic, both with `stop`. `[äöüßa-z]` and `[\w-\.]` got a 400. `{2, 4}` had no maximum.
After `\^`, an answer could end with `length`. No release had these bugs.

## Cause

That fix read and wrote classes through XGrammar's converter from patterns to EBNF, which pastes the members' texts together. So `\xe9` absorbed
the hexadecimal digit `a`, and the `_` of `\w` began a range. The surrogate that kept a leading caret from negating its class was itself
a member: the model could write its first byte, and nothing could follow. The fix's random patterns had no letter after an accented one.

## Fix

A surrogate now separates the members of each class that is only read, and a hyphen that starts no range is escaped. A class that is matched has
no surrogate: its caret is an alternative. Quantifiers lose their spaces. A pattern with consecutive quantifiers goes to the library's automaton, as in 0.2.0.
A surrogate escape outside a class, which matched U+FFFD, is unsupported.

Of 1,200 random patterns, Python's `re` then accepted every answer, and only six with an empty class were refused. Before, 28 of 200 failed.

## Tests

`JsonSchemaTest.EnforcesWhatTheLibraryAloneWouldNot` and `AllowsNoByteOfASurrogateInPlaceOfACaret`.
