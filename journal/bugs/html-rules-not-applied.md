# HTML that only `:has()` or `@layer` displays was left out

**Found by** the tester of the document fixes.

**Symptom.** With `p {display: none} div:has(p) p {display: block}`, the paragraph was missing, with a warning. Text that such a rule hides was read.

**Cause.** The cascade skipped every rule that it could not evaluate, but applied the rule that this one overrides.

**Fix.** `:has()` and `@layer` are evaluated. So is nesting: layers alone would have applied a framework's `.hidden` without its nested `@media` override, and lost more text than before.
A rule under `@container`, `@scope` or `@supports`, or with a pseudo-class such as `:lang()`, can display an element and hides none, and keeps its warning.
`:has()` caches its result for each parent, so many siblings take linear time.

**Result.** Of 300 random pages with these rules, all have the words of Chromium's `innerText`. In 0.2.2, 136 had, and 35 lost words.

**Cost and limits.** Text that an unevaluated condition would not display is read, with the warning. A rule with an unknown pseudo-class is still skipped.

**Tests.** The tests of rules in `tests/documents/test_documents_cascade.py`.
