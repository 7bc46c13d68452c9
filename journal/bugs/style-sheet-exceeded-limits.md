# A style sheet exceeded the limits of a conversion

**Found by** the tester of the converters' fixes.

**Symptom.** A page of 60,000 elements and 300 `:has()` rules took 19 s instead of 0.5 s. Deeply nested `@layer`, `&` or `repeat()` ran out of time or memory. Version 0.2.2 read these pages.

**Cause.** The search for `:has()` cached a result for each rule and element. The other costs grew with the square of the depth.

**Fix.** Only searches of 32 nodes or more are cached, which leaves 5 s for that page. A rule inside 32 layers or with more than 64 `&` is not applied, with the usual warning. A nested `repeat()` is invalid.

**Tests.** `test_deeply_nested_style_sheet_stays_within_the_limits` and `test_has_selector_is_not_cached_for_each_rule_and_element`.
