# The table editor discarded its input

**Found by** the tester of reviews.

**Symptom.** A file that was dropped beside the form opened a new conversation, and the typed questions were gone. So they were after a link, a reload or a sign-out.

**Cause.** The page asked only the conversation for unsaved input, and only the form took a drop.

**Fix.** The page's one drop handler gives a file to the open editor. Each way of leaving asks if the form differs from its initial state.

**Tests.** `tests/web/test_web_page_table_editor.py`.
