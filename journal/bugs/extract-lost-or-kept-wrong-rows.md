# `extract` replaced a reviewed table, skipped files and kept stale values

**Found by** the clients' testers.

| Symptom | Cause | Fix |
|---|---|---|
| A table that the user had edited or put there was overwritten | The progress directory's existence counted as evidence that a run wrote the file | The directory holds the output's hash, which is checked before each write. It holds the previous one too, for a run that is killed between the two writes |
| A linked directory had no rows | Links were skipped, to avoid cycles | They are followed, except to a directory above them in the walk |
| Values of the old model stayed after `set-model` with other weights under the same name | Results were stored by the model's name | They are stored by its hash. Each answer states its model's hash, and another one ends the run |
| "-5%" got the page of "5%" elsewhere | A one-word value was searched for, contrary to the manual | Only its quote is |

**Cost.** An output of 0.2.0 has no stored hash, so it has to be removed, and every file is read again.

**Tests.** The last four in `tests/answers/test_extraction.py`, and `OneWordValueHasOnlyThePageOfItsQuote` in `src/extraction/extraction_test.cc`.
