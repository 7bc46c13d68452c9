"""Checks the spin models in specs/ exhaustively, and that each planted bug violates them."""

import re
import subprocess
from pathlib import Path

import pytest

SPECS_DIRECTORY = Path(__file__).resolve().parent.parent / "specs"

# Name: (model, original text, replacement).
PLANTED_BUGS = {
    "commit after one copy": (
        "replication",
        "(COUNT_AT_LEAST(self.acknowledged, bound) >= 2)",
        "(COUNT_AT_LEAST(self.acknowledged, bound) >= 1)",
    ),
    "acknowledgement of a replaced disk counts": (
        "replication",
        "    self.acknowledged[node] = 0;\n",
        "",
    ),
    "emptied disk counts toward the quorum": (
        "replication",
        "counts_lost_node = is_restored;",
        "counts_lost_node = true;",
    ),
    "disk is restored in one round": (
        "replication",
        "!is_restored && ALL_ARE_AWARE && ",
        "!is_restored && ",
    ),
    "cancellation without a quorum": (
        "replication",
        " && (!opener.is_cancelling || HAS_QUORUM);",
        ";",
    ),
    "cancellation does not fence replicas": (
        "replication",
        "    is_fenced[node] = is_fenced[node] || self.is_cancelling;\n",
        "",
    ),
    "admission after one witness": (
        "admission",
        "admitted[index]) >= 2)",
        "admitted[index]) >= 1)",
    ),
    "lookup reply has no roster": ("admission", "roster = roster | applied[other]", "skip"),
    "release at an equal generation": (
        "release",
        "self.generation > store.generation;",
        "self.generation >= store.generation;",
    ),
    "release of a longer copy": ("release", "self.length >= store.length && ", ""),
    "keeper retains its old locations": (
        "release",
        "(store.generation < self.generation -> 0 : store.locations)",
        "store.locations",
    ),
    "locations of an older generation are taken": (
        "release",
        "store.generation <= self.generation;\n    store.locations = self.keepers;\n"
        "    store.generation = self.generation",
        "true;\n    store.locations = self.keepers",
    ),
    "released copy counts toward the quorum": (
        "release",
        "released_replies[store.released_length]++",
        "released_replies[0]++",
    ),
    "lease after any one peer": ("catch_up", " && !HAS_AWAITED_PEER;", ";"),
    "reply from before a pause counts": (
        "catch_up",
        "(self.is_expired[peer] -> none : complete)",
        "complete",
    ),
    "peer without a lease does not answer": (
        "catch_up",
        "IS_CONNECTED(peer) && self.exchanges[peer] == none;",
        "IS_CONNECTED(peer) && self.exchanges[peer] == none && nodes[peer].has_lease;",
    ),
}


def run_verifier(model_text, directory):
    (directory / "model.pml").write_text(model_text)
    for command in (["spin", "-a", "model.pml"], ["gcc", "-O1", "-DSAFETY", "-o", "pan", "pan.c"]):
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return subprocess.run(["./pan", "-w22"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize("model_name", ["replication", "catch_up", "admission", "release"])
def test_model_has_no_violation(model_name, tmp_path):
    output = run_verifier((SPECS_DIRECTORY / f"{model_name}.pml").read_text(), tmp_path)
    assert "errors: 0" in output, output
    assert not re.search("Search not completed|max search depth too small", output), output


@pytest.mark.parametrize("bug_name", PLANTED_BUGS)
def test_planted_bug_violates_model(bug_name, tmp_path):
    model_name, original, replacement = PLANTED_BUGS[bug_name]
    model_text = (SPECS_DIRECTORY / f"{model_name}.pml").read_text()
    assert model_text.count(original) == 1
    output = run_verifier(model_text.replace(original, replacement), tmp_path)
    assert "assertion violated" in output, output
