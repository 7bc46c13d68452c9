# A complete mail with a signature seemed cut

**Found by** the tester of the converters' fixes.

**Symptom.** A mail that ended with a notice such as "Please consider the environment before printing this email" had the warning that it may be incomplete.

**Cause.** Any long last line without a full stop counted as a cut sentence.

**Fix.** There is no warning below a short line without a closing mark, such as a name, nor for a list item, nor for a whole line that is too long to be a wrapped one.

**Cost.** An unnumbered heading looks like a name, so a cut below it has no warning. A complete mail of one unpunctuated line still has it: its bytes equal those of a cut one.

**Test.** `test_mail_that_ends_inside_a_sentence_has_a_warning`.

**Failed attempt.** No warning for a mail of one short line passed the expected failure. The cut mail "The fee is $500" then had none either, so it was undone.
