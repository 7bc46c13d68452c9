# The page discarded an edited question

**Found by** the clients' tester. Text typed under "Edit question" was lost without a confirmation when another conversation was opened.

**Cause.** The check for unsent input read only the question box and the attachments.

**Fix.** An open editor whose text differs from its question counts too. A second click on "Edit question" keeps the text, and the editor closes once its question is stored.

**Test.** `test_leaving_an_edited_question_needs_a_confirmation`.
