# "New key" locked the admin out

**Found by** the clients' tester. An admin who replaced their own key was signed out before they could read the new one.

**Cause.** The page listed the people with the old key, got 401 and reloaded.

**Fix.** The page adopts and stores the new key. A request that the old key fails meanwhile waits for the change and is repeated.
A lost reply still locked a sole admin out, so the page and `keys rotate` generate an admin's own new key, show it first, and send it as `api_key`.
The page tries that key when the old one is rejected. Nobody can supply another person's key.

**Test.** `test_admin_stays_signed_in_with_the_own_new_key` in `tests/web/test_web_page_history.py`, and `test_*_own_key_*` in `tests/api/test_key_rotation.py`.
