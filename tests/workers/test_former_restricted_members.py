"""A matter's requests can run on workers again once its restricted members have left."""

import pytest
from api_support import CHAT_PATH, build_chat_body
from library_support import LibraryUser
from local_cluster import wait_until


@pytest.mark.parametrize("is_key_revoked", [False, True])
def test_matter_does_not_reuse_the_contexts_of_a_former_restricted_member(cluster, is_key_revoked):
    author, member = LibraryUser(cluster, "Ada"), LibraryUser(cluster, "Bob", group="partners")
    matter_id = author.create_matter()
    author.set_member(matter_id, member, "edit")
    cluster.run_command("workers", "restrict", "--group", "partners")

    def count_cached_tokens(person):
        body = build_chat_body("confidential " * 50)
        usage = person.request_json("POST", CHAT_PATH, body, matter_id=matter_id)["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    wait_until(lambda: count_cached_tokens(member))
    if is_key_revoked:
        cluster.run_command("keys", "revoke", member.id)
    else:
        author.set_member(matter_id, member, None)
    assert count_cached_tokens(author) == 0
    wait_until(lambda: count_cached_tokens(author))
