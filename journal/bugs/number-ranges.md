# A bound on a number changed its value, or left it out

The API tester found that a range without a multiple of 10⁻⁶ gave `{"rate":}` with `finish_reason: "stop"`, that bounds above 2⁵³ were
rounded, and that a `hostname` could have a label of over 63 characters. The clients' tester then found that `minimum: 0` made the
350M model write 2.5 for 2.5e6.

## Cause

XGrammar's rule for a bounded number has six decimals and no exponent. For a range without such a number, it matches the empty string.
It reads bounds as doubles. Its rules for `hostname` and `ipv6` allow invalid values.

## Fix

A schema has a placeholder constant for a bounded number, which the compilation replaces with a pattern for the range, in plain and
in exponent notation. An exclusive bound, or one from 2⁵³ on, moves inwards by one double, so that the value is also in range after a reader has rounded it.
A number from 2⁶³ on in an `enum` is reported as unsupported. The two formats have patterns of their own.

The first fix refused narrow ranges. It was correct, but left the changed values. Patching the library's source would have changed the language of stored
grammars; a placeholder leaves them as they were. Inside `oneOf`, it is inserted only after the library has proved the alternatives disjoint.

## Cost

256 bounded numbers take 0.6 s to check and compile, where they took 0.2 s.

## Tests

`NumberRangeTest` compares the grammar with a comparison of doubles. `tests/answers/test_random_schemas.py` validates the answers to 120 seeded
schemas with `jsonschema`; a run with 2,100 schemas also found that a pattern's dot matched a line break in Gemma's notation.
