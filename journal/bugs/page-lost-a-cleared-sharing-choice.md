# The page's hand-over to another node shared a private question with the matter

**Found by** the tester of the clients. A person cleared "Share with the matter's members" and asked on the page of a removed node. After "Continue there" and "Add it here", the checkbox was set again, and the question was stored in the matter.

**Cause.** The choice existed only in the checkbox. The draft had the question and the files, and the URL was the same for both choices, so a reload and Back set the checkbox again too.

**Fix.** A cleared choice is in the URL (`#matter/ID/ask-privately`), which the link reads when it is used. The draft also has `isShared`, because its offer stays while the person navigates: a private draft clears the checkbox, or opens a new private conversation in place of a stored shared one.

**Rejected.** The draft's flag alone: a person who types the question again in the new tab would still have the default.

**Cost.** The page of a node with 0.3.0 shows the matter's files for the new URL.

**Tests.** `test_sharing_choice_outlasts_a_reload` and `test_private_draft_stays_private_in_another_tab`. Both failed without the fix.
