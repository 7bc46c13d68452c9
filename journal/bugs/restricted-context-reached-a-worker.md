# A restricted person's context reached a worker through their group

`workers restrict` was checked for the request that a worker runs, not for the spans that it reads. A group shares its cache, and a task that uses
the first blocks of a span receives all of it. So a colleague's request with the same system prompt sent a worker the keys and values of the restricted
person's document. With 576 shared tokens of `random:tiny`, the worker received 544 bytes for each of that person's 576, 1,600 or 2,560 tokens.

| Option | Result |
|---|---|
| Check a span's owners at each transfer | Not tried. Plans, recoveries and moves would each have to avoid such a span, or stall on it |
| Send only the used blocks | Not tried. It changes the names and checksums of chunks |
| Prefix the restricted person's cache scope with `restricted/` | Chosen. No other request can name the span. Such a person no longer reuses an unrestricted colleague's prefill |

Contexts from before the restriction keep their scope until they expire.
`test_restricted_person_shares_no_context_with_an_unrestricted_one` covers answers and prefills.
