# Explain sent an old sentence that never existed

**Found by** the tester of clients.

**Symptom.** With two edits in a sentence, the model read "Old version: The Tenant shall indemnify the Tenant". A swap of "☒ Yes ☐ No" was listed as a deleted and an inserted "Yes".

**Cause.** A change had only the new version's context. The shortest diff of the swap aligned a box instead of a word.

**Fix.** A change also has `old_text_before` and `old_text_after`. If the sentence has other changes, the prompt names the one to explain. Check boxes and radio buttons share one key in the diff, and are compared after the alignment.

**Tests.** `test_explanation_gets_the_real_sentence_of_each_version`, `ComparisonTest.ReportsASwappedSelectionByItsMarks`.
