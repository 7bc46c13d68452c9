# The Word export moved a list's number below its text

**Found by** the tester of clients.

**Symptom.** "- 4. Rent" and "- 7. Termination" were saved as "- Rent", "4.", "- Termination", "7.".

**Cause.** Writing the outer item's marker left its paragraph open, so the inner item's text joined it.

**Fix.** Writing a marker without text ends the paragraph.

**Tests.** `test_word_keeps_each_list_number_before_its_text`. The earlier property test did not read the markers.
