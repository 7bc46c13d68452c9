import pytest
from directory_support import LocalDirectory


@pytest.fixture(scope="module")
def directory(cluster, tmp_path_factory):
    """A directory that the module's shared cluster uses."""
    with LocalDirectory(tmp_path_factory.mktemp("slapd")) as local_directory:
        local_directory.configure_cluster(cluster)
        yield local_directory
