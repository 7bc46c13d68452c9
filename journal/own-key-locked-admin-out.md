# "New key" locked the admin out

**Found by** the clients' tester. An admin who replaced their own key was signed out before they could read the new one.

**Cause.** The page listed the people with the old key, got 401 and reloaded.

**Fix.** The page adopts and stores the new key. A request that the old key fails meanwhile waits for the change and is repeated.
If the reply itself is lost, a sole admin still needs `initial_api_key_file`.

**Test.** `test_admin_stays_signed_in_with_the_own_new_key` in `tests/test_web_page_history.py`.
