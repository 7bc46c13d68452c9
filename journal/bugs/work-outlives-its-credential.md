# Uploads, background responses and replies outlived their credential

**Found by** the access and load testers. A revoked program key stored its waiting uploads, a background response went on generating, a comparison was returned, and streams outlived `directory remove` and their matter.

**Cause.** Only some handlers had a monitor, and it read neither the directory's nor the matter's entry. Library writes checked only the account's key. A background response was checked by its owner, which can be a matter.

**Fix.** [One check](../request-access.md) runs beside every handler and at each commit. A background record stores its author, with the credential and the matters. Members who read that record see the hash of the credential, which opens nothing.

**Tests.** `test_background_response_stops_when_its_author_loses_access`, `test_removal_of_the_directory_ends_a_stream`, `test_deletion_ends_a_download` and `test_batch_of_copies_ends_with_the_access` in `tests/library/test_lost_access.py`.
