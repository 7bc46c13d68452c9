# Translating a request

## Problem

A request in another language was searched only by the [draft model's headings](request-expansion.md), of which 10 of 38 were wrong or too general.
One with the Polish "to" or the Danish "for" even counted as English.

## Options

All requests are model-written, and a model judged the translations.

| Option | Wrong topic | Read whole | Time |
|---|---|---|---|
| The 1B's headings | 10 of 38 | 0 | 0.05 s |
| Read each such request whole | 0 | All, so a long contract is refused | |
| The 8B translates; 48 requests | 5 | 0 | 0.6 to 2.1 s on 4 threads |
| The same, if the log probability stays above -1.4 - 0.08 a token, which was fitted to these 48 | 1 | 9 | A rejection ends early |
| **The same on 40 new requests** | 2, Finnish and Hungarian | 5 | 0.6 to 1.5 s |
| The 2B on those 40; the 350M | 2; 1 | 14; 38 | 0.2 to 0.6 s for the 2B |

The limit on the probability makes a weak model read whole by itself, so no table has to say which models can translate.
Both errors of the 8B replaced the topic by "contract". So the request probe must now select the translation too; that check came after this measurement.
On a cluster, 25 of the 40 were then selected, none with a wrong topic: the probe had already refused 11 in their own language, both errors among them.

The prompt is a plain completion of about 12 tokens. A chat template would add a system message of about 50, and the 24 examples of the expansion would keep 60 MB of keys and values on every node for a rare request.
With `"scope": "passages"` and no translation, the headings are still used.
