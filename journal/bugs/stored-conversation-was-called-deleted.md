# The page called a stored conversation deleted

**Found by** the tester of conversations.

**Symptom.** After a person had left a matter, **Regenerate** said "This conversation was deleted".

**Cause.** The page took the 404 of a file for that of the conversation.

**Fix.** After a 404, the page reads the conversation's last record, and says so only if that is gone.

**Rejected.** Asking again with the stored text would create a record that the file's deletion does not reach.

**Tests.** `test_page_does_not_call_a_former_members_conversation_deleted`.
