# A search for 12400 missed 12,400

FTS5's tokenizer ends a token at each separator, so `12,400` had the terms `12` and `400`, and shared none with `12400`.

| Option | Result |
|---|---|
| Remove the separators | `7,350` in a CSV row and `112 400` in a table lose their values, which were found before |
| Add the number without separators as a further term (chosen) | Every earlier match remains. `1.125` also matches `1125`, since a full stop separates thousands in German |

Passages and queries both get the term. It does not count as a word of a follow-up. The index is only in memory and is rebuilt at each start, so nothing is migrated.
`SearchServiceTest.FindsANumberWithAnyDigitGroupSeparator` covers it.
