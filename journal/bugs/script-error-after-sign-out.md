# The page raised a script error after a sign-out

**Found by** a browser test that failed on a loaded machine.

**Cause.** A sign-out detaches the page's content before the reload, and a read that ended in between looked up its elements in the document.

**Fix.** The lookup also finds the detached elements.

**Test.** `test_search_that_outlasts_a_sign_out_raises_no_error`.
