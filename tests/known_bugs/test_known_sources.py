"""The README's known issue of a clone that has every identifier of its original."""

from known_issues import check_known_issue, mark_known_issue

from library import test_sync_media as media

directory = media.directory


@mark_known_issue("the computer sees what it would see after the file's deletion")
def test_clone_that_is_written_over_its_original_deletes_nothing(directory):
    image, clone = media.create_cloned_images(directory, "a.txt")
    media.run_mounted(directory, f"mount -o loop {image}", 'echo 1 >first.txt; "$@"')
    image.write_bytes(clone.read_bytes())
    media.run_mounted(directory, f"mount -o loop {image}", '"$@"')
    check_known_issue("first.txt" in directory.list_paths(), directory.list_paths())
