# A tracked square bracket moved the end of its change

**Found by** an independent test of `compare` with planted edits.

**Symptom.** Drafts put open points in square brackets, and a later version deletes the brackets. Current text then counted as deleted, or deleted text as current:
the deletion of `[within [30] days]` left `days]]`. A tracked "(60)" also differed from a plain one.

**Cause.** The converter wrote the brackets unchanged inside its own, so `[deleted: []never]` had two readings. Comparisons, citation checks and review cells share that parser.
The comparison also kept the spaces that the converter puts beside a change.

**Fix.** Inside a change or comment, the converter writes `［` and `］`, except for an innermost pair. The comparison restores them, and removes the added spaces inside brackets and before punctuation.
A recursive pattern would read nested pairs, but no parser can decide a single bracket.

**Test.** `test_word_file_with_tracked_changes_equals_its_accepted_text`, which had seven false changes in seven sentences.
