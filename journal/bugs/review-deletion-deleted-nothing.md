# A confirmed deletion of a review or checklist deleted nothing

**Found by** the access and reviews testers. Without `Seqsplit-Matter`, the deletion of a matter's review got `deleted: true`.

**Cause.** Deleting an empty list of files succeeded.

**Fix.** The reply is 404 unless the owner has the object, or has deleted it before.

**Test.** `test_deletion_is_confirmed_only_for_its_owner_and_spares_a_later_object` in `tests/reviews/test_review_changes.py`.
