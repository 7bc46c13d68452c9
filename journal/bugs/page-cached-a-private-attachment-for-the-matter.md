# The page cached a private attachment for all members of a matter

**Found by** the tester of the clients. An editor dropped her own file on a question about a matter's file, cleared "Share", asked, and deleted the conversation. A colleague who sent the same bytes got 3,136 of 3,199 tokens as cached.

**Cause.** The page prefills at the drop. The checkbox was still set then, so the prefill had `Seqsplit-Matter`, and its whole prompt was the matter's.

**Fix.** Before the first question, a prefill with that header has only the leading files of the matter.

**Rejected.** A private prefill of everything. A shared question cannot use its attachment's context, so it would wait behind useless work, and the deletion of the shared conversation would not erase that context.

**Cost.** In a shared conversation, the model starts to read a dropped file at the question, and not at the drop. Other conversations are unchanged.

**Test.** `test_attachment_is_not_cached_for_members_while_sharing_can_be_cleared`, which failed without the fix.
