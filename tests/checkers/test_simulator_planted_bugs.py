"""Plants one bug at a time in a copy of a source file, and expects the simulator to report it."""

import re
import subprocess
from typing import NamedTuple

import pytest
from patched_build import compile_patched_copy, link_program

MAX_SEED_COUNT = 300


class PlantedBug(NamedTuple):
    path: str
    original: str
    replacement: str
    expected_checker: str
    fault_name: str = ""  # Restricts the faults, for a bug that needs a rare one.


PLANTED_BUGS = {
    "delivery after one copy": PlantedBug(
        "cluster/replication/record_writer.cc",
        "counts[kCommitMachineCount - 1]",
        "counts[0]",
        "durability",
    ),
    "mask off by one block": PlantedBug(
        "plan/context.cc",
        "{slice_begin - plan.compression.halo_token_count, slice_begin}",
        "{slice_begin - plan.compression.halo_token_count + kBlockTokenCount, slice_begin}",
        "reference",
    ),
    "reused context one block too long": PlantedBug(
        "cluster/spans/span_identity.cc",
        "(mismatch - own_keys.begin()) / kKeyByteCount",
        "(mismatch - own_keys.begin()) / kKeyByteCount + (mismatch != own_keys.end())",
        "reference",
    ),
    "summary from another plan": PlantedBug(
        "cluster/spans/span_identity.cc",
        "return ComputeKey(ComputePlanId(plan)",
        "return ComputeKey(plan.model_hash",
        "reference",
    ),
    "answer before catch-up": PlantedBug(
        "cluster/catalog/catalog_lease.cc",
        "if (storage_set.HasQuorum(grantors)) return end_time;",
        "if (storage_set.HasQuorum(grantors) || grantors.size() >= 2) return end_time;",
        "catch-up",
        "fault: partition",
    ),
    "confirmation before the leases run out": PlantedBug(
        "cluster/catalog/quorum_round.cc",
        "if (holder == replies_.end()) return false;",
        "if (holder == replies_.end()) continue;",
        "catch-up",
    ),
    "emptied disk votes at once": PlantedBug(
        "cluster/catalog/catalog_lease.cc",
        " && entry->joining_disk_id() == disk_id",
        "",
        "catch-up",
        "procedure: empty disk beside stale nodes",
    ),
    "backup is not recognised": PlantedBug(
        "cluster/replication/local_store.cc",
        "|| HasReached(position)",
        "|| HasReached(position) || !voter_.needs_catch_up()",
        "catch-up|agreement|order|read|repair",
        "backup",
    ),
    "admin keys are not ordered": PlantedBug(
        "cluster/catalog/catalog_change.cc",
        "change_.is_ordered || ",
        "",
        "agreement",
    ),
    "accepted decision is ignored": PlantedBug(
        "cluster/catalog/paxos_proposer.cc",
        "votes.has_decision() ?",
        "false ?",
        "agreement",
    ),
    "removed node gets the secret": PlantedBug(
        "cluster/replication/messenger.cc",
        "if (catalog_.IsRemoved(destination)) return;",
        "",
        "secret",
    ),
    "not found without a quorum": PlantedBug(
        "cluster/replication/record_lookup.cc",
        "} else if (HasQuorum()) {",
        "} else {",
        "order",
    ),
    "read from any copy": PlantedBug(
        "cluster/replication/record_lookup.cc",
        "token_count && !may_lack_commits",
        "token_count && (may_lack_commits || true)",
        "read",
    ),
    "emptied disk is taken for the old one": PlantedBug(
        "cluster/replication/record_repair.cc",
        " && live->second == location.disk_id()",
        "",
        "repair",
    ),
    "copies are released with two replicas": PlantedBug(
        "cluster/replication/record_writer.cc",
        "generation != 0 && std::ssize(retained_replicas) == kReplicaCount",
        "generation != 0",
        "release",
    ),
    "a dead node's removal is always refused": PlantedBug(
        "cluster/catalog/removal_check.cc",
        "!awaits_handover && context_.directory.IsLastRetirementRepaired()",
        "false",
        "removal",
        "fault: removal",
    ),
    "removal without a check": PlantedBug(
        "cluster/catalog/catalog_change.cc",
        "return removal_check_->Poll();",
        "return Status();",
        "survival",
        "procedure: removals",
    ),
    "copies start no epoch": PlantedBug(
        "cluster/catalog/catalog_lease.cc",
        "context_.storage_set.SetIdentity(identity);",
        "",
        "history",
        "procedure: outdated copies and a survivor",
    ),
    "moved store counts as outdated": PlantedBug(
        "cluster/replication/local_store.cc",
        "position.version() > copied.version()",
        "position.version() >= copied.version()",
        "survival",
        "procedure: move",
    ),
    "returning store keeps its copy": PlantedBug(
        "cluster/replication/location_announcer.cc",
        "if (IsListed(locations, node)) continue;",
        "if (!IsListed(locations, node)) continue;",
        "surplus",
    ),
}


def build_simulator(bug, directory):
    object_path = compile_patched_copy(bug.path, {bug.original: bug.replacement}, directory)
    return link_program("simulate", [object_path])


def generate_violations(executable_path, fault_name):
    """Yields the first violation of each failing seed below MAX_SEED_COUNT.

    One bug can violate several invariants, and the seed determines which checker reports it first.
    """
    seed = 0
    while seed < MAX_SEED_COUNT:
        seed_flags = ["--seed", str(seed), "--count", str(MAX_SEED_COUNT - seed)]
        result = subprocess.run(
            [executable_path, *seed_flags, "--fail-fast", "--fault", fault_name],
            capture_output=True,
            text=True,
        )
        matches = list(re.finditer(r"^seed (\d+): \[.*", result.stdout, re.M))
        assert matches, result.stdout
        yield from (match.group() for match in matches)
        seed = int(matches[-1].group(1)) + 1


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_simulator_reports_planted_bug(bug_name, tmp_path):
    bug = PLANTED_BUGS[bug_name]
    executable_path = build_simulator(bug, tmp_path)
    violations = []
    for violation in generate_violations(executable_path, bug.fault_name):
        if re.match(rf"seed \d+: \[({bug.expected_checker})\]", violation):
            print(violation)
            return
        violations.append(violation)
    pytest.fail(f"no [{bug.expected_checker}] violation in {MAX_SEED_COUNT} seeds: {violations}")
