# No message named faint PDF text

**Cause.** Text below the contrast threshold, as at 5% opacity, was reported as "covered or invisible". A file with only such text was called a scan or blank.

**Fix.** Both messages name faint text. A lower threshold would pass near-white text that no reader notices to the model.

**Test.** `test_faint_text_has_a_warning_that_names_the_cause`.

**Failed attempt.** A threshold of 10 gray levels instead of 15 reads text of 5% opacity, which differs from paper by 13. It reads every other text of that contrast too, which is how text is hidden from a reader, and then without the warning. It was undone.
