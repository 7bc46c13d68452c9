# A clock jump revoked program keys for good

**Found by** the access tester. A node's clock was ahead of an account's end date for one sync, and the account's program keys stayed revoked after the correction.

**Cause.** An end date that had passed by one wall clock counted like an account that is marked as disabled.

**Fix.** It only suspends the program keys, each of which stores the date. If the account is valid again with the same date, only a clock has changed, and they work again. With another date they are revoked, because an account that is enabled again needs new keys. A date before the creation of the person's keys still revokes at once.

**Rejected.** The directory's own clock: OpenLDAP does not show it to an ordinary account, and one time server sets both. Suspension without the date: it would restore the keys of an account that is extended months later.

**Cost.** A person with program keys whose account has expired stays in `keys list`, and `doctor` fails until `keys revoke`. A node of 0.3.0 still revokes them.

**What the tester of this fix found.** The person's matters could not be reassigned, and nothing told the admin. A suspended person now counts as one without a key in a matter, and `doctor` names them.

**Tests.** `tests/sign_in/test_end_dates.py`.
