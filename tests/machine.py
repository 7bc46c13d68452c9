"""A machine that is set up with `seqsplit init` or `seqsplit join`."""

import re

from local_cluster import BINARY_PATH, reserve_port, start_child_process


class Machine:
    """The directory and the ports that stand for one machine."""

    def __init__(self, directory, processes):
        self.directory = directory
        self.processes = processes
        self.config = ["--config", directory / "seqsplit.toml"]
        port = reserve_port()
        self.url = f"https://127.0.0.1:{port}"
        self.flags = [*self.config, "--data-dir", directory / "data", "--threads", 1]
        self.flags += ["--machine-id", directory.name, "--url", self.url]
        self.flags += ["--http-listen", f"0.0.0.0:{port}", "--deadline-ms", 60000]
        self.flags += ["--peer-listen", f"127.0.0.1:{reserve_port()}"]

    def start_node(self, **options):
        self.processes.append(start_child_process([BINARY_PATH, "serve", *self.config], **options))


def parse_join_arguments(text):
    return re.search(r"seqsplit (join \S+ \S+)", text)[1].split()
