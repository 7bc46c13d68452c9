"""A node's defaults follow the lowest limits that its container shows."""

import subprocess

import pytest

NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--mount"]


@pytest.fixture
def read_defaults(start_cluster, tmp_path):
    """Returns a function that gives the /v1/cluster entry of a node in a mock container."""
    if subprocess.run([*NAMESPACE_COMMAND, "true"]).returncode != 0:
        pytest.skip("this host does not allow user namespaces")

    def read_member(memory_mib, cgroup_files):
        meminfo_path, cgroup_directory = tmp_path / "meminfo", tmp_path / "cgroup"
        meminfo_path.write_text(f"MemTotal:       {memory_mib << 10} kB\n")
        for name, contents in cgroup_files.items():
            (cgroup_directory / name).parent.mkdir(parents=True, exist_ok=True)
            (cgroup_directory / name).write_text(f"{contents}\n")
        cluster = start_cluster(node_count=2)
        node = cluster.nodes[1]
        node.stop()
        for option in ("--memory-budget-mb", "--threads"):
            index = node.command.index(option)
            del node.command[index : index + 2]
        script = 'mount --bind "$0" /proc/meminfo && mount --bind "$1" /sys/fs/cgroup && shift'
        prefix = [*NAMESPACE_COMMAND, "sh", "-c", f'{script} && exec "$@"']
        node.command = [*prefix, meminfo_path, cgroup_directory, *node.command]
        cluster.start_node(node)
        return node.get_members()[node.id]

    return read_member


@pytest.mark.parametrize(("memory_mib", "memory_max"), [(1024, "max"), (2048, 1024 << 20)])
def test_memory_budget_follows_the_lower_of_meminfo_and_the_cgroup(
    read_defaults, memory_mib, memory_max
):
    member = read_defaults(memory_mib, {"memory.max": memory_max})
    assert 400 <= member["memory_budget_bytes"] >> 20 <= 512


@pytest.mark.parametrize(
    "cgroup_files",
    [
        {"cpu.max": "50000 100000"},
        {"cpu/cpu.cfs_quota_us": 100000, "cpu/cpu.cfs_period_us": 100000},
    ],
)
def test_thread_count_follows_the_cpu_quota(read_defaults, cgroup_files):
    assert read_defaults(2048, cgroup_files)["thread_count"] == 1
