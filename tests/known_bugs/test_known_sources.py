"""The known issues of drives that `sync` misjudges."""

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


@mark_known_issue("a clone in the same reader has every identifier of the card")
def test_deletion_between_two_attachments_of_a_card_is_synced(directory):
    image, _ = media.create_cloned_images(directory, "a.txt", "b.txt")
    media.run_on_mock_drive(directory, image, {"removable": 1, "diskseq": 1}, '"$@"')
    media.run_on_mock_drive(directory, image, {"removable": 1, "diskseq": 2}, 'rm b.txt; "$@"')
    check_known_issue(directory.list_paths() == ["a.txt"], directory.list_paths())


@mark_known_issue("a source names only its innermost anchor, so the drive seems to be absent")
def test_prune_deletes_the_files_of_a_removed_link_on_a_mounted_drive(directory):
    script = (
        "echo 1 >a.txt; mkdir usb ../target; mount -t tmpfs drive usb; echo 2 >usb/will.txt; "
        'echo 3 >../target/deed.txt; ln -s ../../target usb/link; "$@"; rm usb/link; "$@"'
    )
    media.run_mounted(directory, "mount -t tmpfs share", script)
    check_known_issue(directory.list_paths() == ["a.txt", "usb/will.txt"], directory.list_paths())


@mark_known_issue("only a file at its synced path identifies a subdirectory on FUSE")
def test_deletion_beside_a_renamed_file_is_synced_on_fuse(directory, tmp_path):
    directory.write_files("a.txt", "2026/b.txt", "2026/c.txt")
    share = directory.path.rename(tmp_path / "share")
    script = '"$@"; mv 2026/b.txt 2026/d.txt; rm 2026/c.txt; "$@"'
    media.run_mounted(directory, f"bindfs {share}", script, flags=())
    check_known_issue(directory.list_paths() == ["2026/d.txt", "a.txt"], directory.list_paths())
