# A paused node runs the later steps of an abandoned request (open)

**Found by** the history tester. A node paused during a request whose client then left. After its return, `DELETE /v1/files/ID` erased an attachment that was confirmed meanwhile, and an attachment without a key reverted a confirmed update of the attributes.

**Cause.** Only a request's first step checks the connection. The deletion lists the file's owners again until none is left, and the attachment takes a new revision for its second step. Neither request got a reply, so each could take effect late.

**No fix was built.** A check of the connection before each step only narrows the window, and misses a client behind a proxy. It would also leave a begun deletion unfinished whenever its client leaves, with copies that the person believes deleted. Closing the window needs a fence that every step checks at its commit.

**Cost.** None.

**Test.** `test_attachment_outlasts_an_earlier_deletion_on_a_paused_node` in `tests/known_bugs`, for the deletion. It is an expected failure that is not strict, because the pause can also make the request fail.
