# `backup --verify` did not name a file that lacks a part

**Found by** the operator's tester, as a lead. With a part lost on every node, the backup succeeded and `--verify` printed only "is intact". Only the restore named the file.

**Cause.** The command checked the archive's bytes and the edits of release 0.3.0, and did not apply the restore's test for whole files.

**Fix.** It warns of each such file. One whose matter or owner was deleted during the backup lacks parts too, and gets no warning. The exit status stays 0, because the archive restores all else.

**Cost.** The command keeps the archive's markers and the metadata of its manifests in memory.

**Failed attempt.** The fixture of release 0.3.0 cannot show it: its damaged file has a marker, and already had another warning.

**Test.** `test_verification_names_a_file_with_a_lost_part_and_no_deleted_one`.
