"""Worker nodes for a LocalCluster."""

from local_cluster import wait_until

ENROLMENTS_PATH = "/v1/admin/workers/enrolments"


def create_enrolment(cluster, **fields):
    return cluster.nodes[0].request_json(ENROLMENTS_PATH, {"name": "Laptops", **fields})


def describe_worker(cluster, name, *flags, enrolment=None):
    token_path = cluster.directory / f"{name}.token"
    token_path.write_text((enrolment or create_enrolment(cluster))["token"])
    return cluster.describe_new_node(name, "--lend-only", *flags, secret_file=token_path)


def list_usable_workers(node):
    """Returns the entries of /v1/cluster by the workers' names."""
    return {
        worker["id"].partition("@")[0]: worker
        for worker in node.request_json("/v1/cluster")["workers"]
        if worker["is_reachable"] and worker["can_compute"]
    }


def wait_for_worker(nodes, name):
    wait_until(
        lambda: all(node.is_ready() and name in list_usable_workers(node) for node in nodes), 120
    )


def start_worker(cluster, name, *flags, enrolment=None):
    worker = describe_worker(cluster, name, *flags, enrolment=enrolment)
    cluster.start_node(worker, wait_until_ready=False)
    wait_for_worker(cluster.nodes, name)
    return worker
