"""Checks the spin models in specs/ exhaustively, and that each planted bug violates them."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

SPECS_DIRECTORY = Path(__file__).resolve().parents[2] / "specs"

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
    "release at an equal generation": (
        "release",
        "self.generation > store.generation;",
        "self.generation >= store.generation;",
    ),
    "release of a longer copy": ("release", "self.length >= store.length && ", ""),
    "retained replica keeps its old locations": (
        "release",
        "(store.generation < self.generation -> 0 : store.locations)",
        "store.locations",
    ),
    "locations of an older generation are taken": (
        "release",
        "store.generation <= self.generation;\n    store.locations = self.retained;\n"
        "    store.generation = self.generation",
        "true;\n    store.locations = self.retained",
    ),
    "released copy counts toward the quorum": (
        "release",
        "released_replies[store.released_length]++",
        "released_replies[0]++",
    ),
    "handover outlasts another removal": ("removal", "handed_over = 0;", ""),
    "removal before the last one is repaired": ("removal", "(is_retirement_repaired && ", "("),
    "removal beside an emptied disk": ("removal", " && (emptied & OTHERS) == 0", ""),
    "each lookup has its own final length": ("cancellation", "final_length == NONE ->", "true ->"),
    "final length is not committed": ("cancellation", "node == missing_node ->", "true ->"),
    "unsaved marker counts": ("cancellation", "(!is_full[node] && !needs", "(!needs"),
    "emptied store accepts new tokens": ("cancellation", " && !needs_catch_up[_pid]", ""),
    "any half is a majority": ("lease", "IS_MAJORITY(set, ALL)", "(COUNT(set) >= 2)"),
    "confirmation waits for no lease": ("lease", "MAX(wait_ticks, grant_ticks[_pid])", "0"),
    "lease runs from the reply": ("lease", "= reply_ticks;", "= LEASE_TICKS;"),
    "restart forgets the grants": ("lease", "[restarted] = LEASE_TICKS", "[restarted] = 0"),
    "emptied disk votes": ("lease", "voting = voting & ~BIT(_pid);", ""),
    "catch-up without quarantine": ("lease", " && quarantine_ticks == 0", ""),
    "emptied disk counts itself": (
        "lease",
        "IS_QUORUM(caught_up_with)",
        "IS_QUORUM(caught_up_with | BIT(restarted))",
    ),
    "votes never expire": ("lease", " && round_ticks > 0", ""),
    "one reply confirms a read": ("lease", "IS_QUORUM(confirmations)", "confirmations != 0"),
    "reply from before the read counts": ("lease", "has_read && is_reply_current", "has_read"),
    "emptied disk confirms a read": ("lease", "HAS(voting & ~stored,", "HAS(~stored,"),
    "joint quorum without the old set": ("reconfiguration", "slot == 2 ||", "slot >= 1 ||"),
    "joint quorum without the new set": ("reconfiguration", "slot == 0 ||", "slot <= 1 ||"),
    "vote of a later slot counts": ("reconfiguration", "== writer_slot", ">= writer_slot"),
    "configuration without its catalog": ("reconfiguration", " || HAS(stored, node)", ""),
    "new set takes over beside old leases": (
        "reconfiguration",
        " && (holder_slot > 0 || (grants & promises) == 0)",
        "",
    ),
    "admission without a lease": ("admission", "HAS(has_lease, _pid) && !HAS", "!HAS"),
    "admission outlasts a removal": ("admission", " && !HAS(has_first_removal, node)", ""),
    "secret without earlier removals": ("admission", "= BIT(_pid) | has_first", "= has_first"),
    "backup keeps its vote": ("backup", "voting = voting & ~1", "skip"),
    "copies start no epoch": ("epochs", "in_next_epoch = SELF | in_next_epoch", "skip"),
    "unlisted store enters the epoch": ("epochs", ":: HAS(listed, _pid) ->", ":: true ->"),
    "unlisted store is heard": ("epochs", ":: HAS(listed, peer) ->", ":: true ->"),
    "later epoch always prevails": ("epochs", ":: !has_joined ->", ":: true ->"),
    "restarted voter passes the check": ("paused_writer", " & ~restarted_voters", ""),
    "voters list no process": ("paused_writer", "observers | SELF", "0"),
    "voters are checked before the last vote": ("paused_writer", "IS_QUORUM(votes) && ", ""),
    "key ignores a greater ballot": ("idempotency", "stores[node].promised > ballot;", "false;"),
    "key ignores an accepted record": ("idempotency", "proposal = stores[node].record", "skip"),
    "key is decided by a minority": ("idempotency", "IS_MAJORITY(set, 7)", "((set) != 0)"),
    "key is decided before the commit": (
        "idempotency",
        "(greatest_accepted > 0 || HAS(committed_records, ballot))",
        "true",
    ),
    "joined store counts at once": ("key_join", " && HAS_EARLIER_MAJORITY(set))", ")"),
    "joined store needs one sender": ("key_join", "&& HAS_EARLIER_MAJORITY(present)", ""),
    "emptied store votes on keys": ("key_recovery", "lacking | BIT(node);", "lacking;"),
    "votes of a minority suffice": (
        "key_recovery",
        "IS_MAJORITY(complete_senders[node], ALL_NODES)",
        "IS_MAJORITY(complete_senders[node] | BIT(node), ALL_NODES)",
    ),
    "accepted decision is ignored": ("paxos", "self.decision == 0 ->", "true ->"),
    "catch-up loses promises": ("paxos", "acceptors[node].promised > acceptors[0].promised", "0"),
    "catch-up loses decisions": ("paxos", "acceptors[node].accepted > acceptors[0].accepted", "0"),
    "round outlasts the quarantine": ("paxos", "proposers[0].votes = 0; ", ""),
}


def run_verifier(model_text, directory):
    (directory / "model.pml").write_text(model_text)
    shutil.copy(SPECS_DIRECTORY / "quorum.inc", directory)
    for command in (["spin", "-a", "model.pml"], ["gcc", "-O1", "-DSAFETY", "-o", "pan", "pan.c"]):
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return subprocess.run(["./pan", "-w22"], cwd=directory, capture_output=True, text=True).stdout


@pytest.mark.parametrize("model_name", sorted(path.stem for path in SPECS_DIRECTORY.glob("*.pml")))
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
