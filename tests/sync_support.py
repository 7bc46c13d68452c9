"""A directory that `seqsplit sync` uploads into the matter "Acme"."""

from library_support import LibraryUser
from local_cluster import BINARY_PATH


class SyncedDirectory:
    def __init__(self, cluster, path, user=None):
        self.cluster, self.path, self.user = cluster, path, user or LibraryUser(cluster, "Ana")
        self.arguments = ["sync", path, "--matter", "Acme", "--api-key", self.user.api_key]

    def write_files(self, *names):
        for name in names:
            (self.path / name).parent.mkdir(parents=True, exist_ok=True)
            (self.path / name).write_text(f"Contract {name!a}")

    def run_sync(self, *flags, check=True):
        return self.cluster.run_command(*self.arguments, *flags, check=check)

    def build_command(self, *flags):
        return [BINARY_PATH, *self.arguments, *flags, "--cluster", self.cluster.cluster_file]

    def start_sync(self, *flags):
        return self.cluster.start_process(self.build_command(*flags))

    def get_matter_id(self):
        (matter_id,) = self.user.list_matter_ids()
        return matter_id

    def list_files(self):
        return [
            file
            for matter_id in self.user.list_matter_ids()
            for file in self.user.request_json(
                "GET", f"/v1/vector_stores/{matter_id}/files?limit=1000"
            )["data"]
        ]

    def list_paths(self):
        return sorted(file["attributes"].get("path", "") for file in self.list_files())

    def map_paths_to_ids(self):
        return {file["attributes"].get("path", ""): file["id"] for file in self.list_files()}

    def list_texts(self):
        return sorted(
            self.user.request_json("GET", f"/v1/files/{file['id']}/text")["text"]
            for file in self.list_files()
        )
