"""`doctor` does not take a backup from a clock that was ahead for a recent one."""

from clock_support import restart_with_clock_offset
from local_cluster import wait_until


def test_doctor_warns_of_a_backup_that_is_dated_in_the_future(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    restart_with_clock_offset(cluster, tmp_path / "offset")

    def wait_for_report(text):
        wait_until(lambda: text in cluster.run_command("doctor", check=False).stdout)

    cluster.run_command("backup", "--output", tmp_path / "first")
    (tmp_path / "offset").write_text("-10d")
    wait_for_report("warn  last backup (dated in the future")
    cluster.run_command("backup", "--output", tmp_path / "second")
    wait_for_report("ok    last backup (0 min ago")
