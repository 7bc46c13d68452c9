"""The page keeps a stored file's encoding, and shows its path."""

import pytest
from local_cluster import wait_until
from sync_support import SyncedDirectory

MAIL_HEADER = "From: a@example.com\r\nSubject: Lease\r\nContent-Type: text/plain\r\n\r\n"
SENTENCE = "Аренда на пять лет."


def open_matter(page, directory):
    user = directory.user
    page.sign_in(f"{user.node.url}/#matter/{directory.get_matter_id()}", user.api_key)


def test_repeated_upload_keeps_the_encoding_of_a_stored_file(cluster, page, tmp_path):
    texts_by_path = {tmp_path / "a.eml": MAIL_HEADER + SENTENCE, tmp_path / "b.txt": SENTENCE}
    for path, text in texts_by_path.items():
        path.write_bytes(text.encode("windows-1251"))
    directory = SyncedDirectory(cluster, tmp_path)
    directory.run_sync("--encoding", "windows-1251")
    file_ids = directory.map_paths_to_ids()
    open_matter(page, directory)
    file_input = page.find(".upload-zone").find_element("css selector", "[multiple]")
    file_input.send_keys("\n".join(map(str, texts_by_path)))
    page.find(".uploads .close")
    assert page.get_texts(".uploads [role=status]") == ["2 of 2 files saved"]
    assert directory.map_paths_to_ids() == file_ids
    assert [SENTENCE in text for text in directory.list_texts()] == [True, True]


@pytest.mark.parametrize("action", ["compare", "ask"])
def test_compare_and_ask_name_files_by_their_paths(cluster, page, tmp_path, action):
    paths = ["draft/lease.txt", "signed/lease.txt"]
    directory = SyncedDirectory(cluster, tmp_path)
    directory.write_files(*paths)
    directory.run_sync()
    open_matter(page, directory)
    page.find(".files th input").click()
    page.find(f".{action}-files").click()
    wait_until(lambda: sorted(page.get_texts("main:not([hidden]) .document-name")) == paths)
