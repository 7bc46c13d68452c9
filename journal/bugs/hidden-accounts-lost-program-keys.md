# Hidden accounts lost their program keys for good

**Found by** the access tester. While a `posixGroup`'s `memberUid` was unreadable for 5 s, half of the people lost their program keys, and `doctor` passed. The same happened to one or two accounts that a permission hid.

**Cause.** A `posixGroup` counted as readable whatever it showed, and the sync had only one way to end access, which is final.

**Fix.** A group with hidden members is [detected](failed-directory-check-stopped-revocations.md). LDAP cannot tell a hidden account from a deleted one, so an absent account's sessions end and its program keys are suspended, until the account shows again or an admin revokes the person.
That also applies to a person in no group while some group looks empty or is unreadable. An account that is marked as disabled, or has left a group whose other members show, is revoked as before, and so is one without program keys, which loses nothing but a session.

A suspended key keeps its slot, with its hash in upper case. Every check of a request searches the slot for the lower-case hash, so running requests end, and a node of 0.3.0 refuses the key too.

**Rejected.** A flag in the account key. Each check would need it, and a node of 0.3.0 would ignore it.

**Cost.** After the deletion of an account that had program keys, `doctor` fails until `keys revoke`.

**Tests.** `test_program_key_of_a_hidden_account_is_only_suspended`, and `test_program_key_of_a_removed_member_is_revoked_for_good` for the other side.

**What the tester of this fix found.** A hidden nested group of Active Directory still destroyed its members' keys. It leaves no trace, so there every removal from the groups suspends (`test_key_outlasts_a_hidden_nested_group`).
And an admin's sign-in took the rights that the sync had kept while the admin group was unreadable. A sign-in now checks the groups too (`test_sign_in_keeps_the_rights_that_an_unreadable_admin_group_gave`).
