"""Random sequences of changes, backups, restores and merges, checked against a model.

SEQSPLIT_RESTORE_SEED_COUNT selects more seeds.
"""

import copy
import os
import random
import shutil
from dataclasses import dataclass, field

import pytest
from records.test_majority import create_key, revoke_key

from backups.restore_support import (
    copy_directories,
    create_record,
    delete_resource,
    get_key_state,
    get_settings,
    list_record_ids,
    rotate_key,
    start_nodes,
    stop_nodes,
)

SEED_COUNT = int(os.environ.get("SEQSPLIT_RESTORE_SEED_COUNT", "2"))
PROCEDURE_COUNT = 12


@dataclass
class ExpectedState:
    """What a cluster or a backup knows. Clusters and steps are numbered in order."""

    records: dict = field(default_factory=dict)  # By ID: cluster index, conversation and tokens.
    deleted_ids: set = field(default_factory=set)
    deleted_conversations: set = field(default_factory=set)  # With the cluster index.
    keys: dict = field(default_factory=dict)  # By ID.
    revoked_key_ids: set = field(default_factory=set)
    key_changes: set = field(default_factory=set)  # Step index, person ID and new key ID or None.
    floor_changes: set = field(default_factory=set)  # Step index and accuracy_floor.

    def merge_state(self, other):
        for name, values in vars(other).items():
            getattr(self, name).update(values)

    def list_record_ids(self):
        return [
            response_id
            for response_id, (cluster_index, conversation, _) in self.records.items()
            if response_id not in self.deleted_ids
            and not any(
                name == conversation and index >= cluster_index
                for name, index in self.deleted_conversations
            )
        ]

    def list_valid_keys(self):
        current_ids = {person_id: key_id for _, person_id, key_id in sorted(self.key_changes)}
        valid_ids = set(current_ids.values()) - self.revoked_key_ids
        return [key for key_id, key in self.keys.items() if key_id in valid_ids]


class RandomSequence:
    def __init__(self, seed, start_cluster, directory):
        self.random = random.Random(seed)
        self.start_cluster = start_cluster
        self.directory = directory
        self.cluster = start_cluster(name="cluster0")
        self.cluster_index = 0
        self.step_index = 0
        self.expected = ExpectedState()
        self.confirmed_key_ids = set()
        self.backups = []  # Paths and their expected states.

    def run_step(self, step):
        self.step_index += 1
        print(f"step {self.step_index}: {step.__name__}")
        step()

    def add_record(self):
        conversation = self.random.choice([None, "lease", "supply"])
        if (conversation, self.cluster_index) in self.expected.deleted_conversations:
            conversation = None
        metadata = {"conversation": conversation} if conversation else {}
        response_id = create_record(self.cluster, metadata=metadata, seed=self.step_index)
        tokens = self.cluster.nodes[0].request_json(f"/v1/records/{response_id}")["tokens"]
        self.expected.records[response_id] = (self.cluster_index, conversation, tokens)

    def delete_record(self):
        if response_ids := self.expected.list_record_ids():
            response_id = self.random.choice(response_ids)
            delete_resource(self.cluster, f"/v1/records/{response_id}")
            self.expected.deleted_ids.add(response_id)

    def delete_conversation(self):
        conversation = self.random.choice(["lease", "supply"])
        delete_resource(self.cluster, f"/v1/records/conversations/{conversation}")
        self.expected.deleted_conversations.add((conversation, self.cluster_index))

    def record_new_key(self, key):
        self.expected.keys[key["id"]] = key
        self.expected.key_changes.add((self.step_index, key["person_id"], key["id"]))
        self.confirmed_key_ids.add(key["id"])

    def add_person(self):
        self.record_new_key(create_key(self.cluster.nodes[0]))

    def replace_or_revoke_key(self):
        if not (keys := self.expected.list_valid_keys()):
            return
        key = self.random.choice(keys)
        self.expected.revoked_key_ids.add(key["id"])
        if self.random.random() < 0.7:
            self.record_new_key(rotate_key(self.cluster, key))
        else:
            revoke_key(self.cluster.nodes[0], key)
            self.expected.key_changes.add((self.step_index, key["person_id"], None))

    def confirm_keys(self):
        self.cluster.run_command("keys", "confirm", "--all")
        self.confirmed_key_ids.update(key["id"] for key in self.expected.list_valid_keys())

    def change_setting(self):
        floor = 1 - self.step_index / 1024
        self.cluster.nodes[0].request_json("/v1/admin/settings", {"accuracy_floor": floor})
        self.expected.floor_changes.add((self.step_index, floor))

    def add_backup(self):
        path = self.directory / f"backup{self.step_index}"
        self.backups.append((path, copy.deepcopy(self.expected)))
        return path

    def select_nodes(self):
        """Every change is on two nodes, so all nodes but one have all of them."""
        return self.random.sample(self.cluster.nodes, len(self.cluster.nodes) - 1)

    def select_backups(self):
        backups = self.random.sample(
            self.backups, self.random.randint(1, min(2, len(self.backups)))
        )
        for path, state in backups:
            print("input:", path)
            self.expected.merge_state(state)
        return [path for path, _ in backups]

    def write_archive(self):
        self.cluster.run_command("backup", "--output", self.add_backup())

    def copy_nodes(self):
        stop_nodes(self.cluster)
        copy_directories(self.select_nodes(), self.add_backup())
        start_nodes(self.cluster)

    def restore_cluster(self):
        stop_nodes(self.cluster)
        survivor_directory = self.add_backup()
        survivor_directory.mkdir()
        for node in self.select_nodes():
            shutil.move(node.data_dir, survivor_directory)
        self.cluster_index += 1
        self.expected, self.confirmed_key_ids = ExpectedState(), set()
        self.cluster = self.start_cluster(
            "--restore",
            *self.select_backups(),
            name=f"cluster{self.cluster_index}",
            node_count=self.random.randint(2, 4),
        )

    def merge_backups(self):
        if self.backups:
            self.cluster.run_command("merge", *self.select_backups())

    def check_cluster(self):
        assert list_record_ids(self.cluster) == set(self.expected.list_record_ids())
        for response_id in self.expected.list_record_ids():
            record = self.cluster.nodes[-1].request_json(f"/v1/records/{response_id}")
            assert record["tokens"] == self.expected.records[response_id][2]
        valid_keys = self.expected.list_valid_keys()
        for key_id, key in self.expected.keys.items():
            state = "valid" if key_id in self.confirmed_key_ids else "disabled"
            expected_state = state if key in valid_keys else "invalid"
            assert get_key_state(self.cluster, key["api_key"]) == expected_state, key
        listed_keys = self.cluster.nodes[0].request_json("/v1/admin/keys")["data"]
        listed_ids = {key["id"] for key in listed_keys if not key["admin"]}
        assert listed_ids == {key["id"] for key in valid_keys}
        _, floor = max(self.expected.floor_changes, default=(0, 0.96))
        assert get_settings(self.cluster)["accuracy_floor"] == floor


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_sequence_loses_and_revives_nothing(start_cluster, tmp_path, seed):
    sequence = RandomSequence(seed, start_cluster, tmp_path)
    changes = [sequence.add_record] * 5 + [sequence.replace_or_revoke_key] * 3
    changes += [sequence.delete_record, sequence.delete_conversation, sequence.add_person]
    changes += [sequence.confirm_keys, sequence.change_setting]
    procedures = [sequence.merge_backups] * 3 + [sequence.restore_cluster] * 2
    procedures += [sequence.copy_nodes, sequence.write_archive]
    for _ in range(PROCEDURE_COUNT):
        for change in sequence.random.choices(changes, k=10):
            sequence.run_step(change)
        sequence.run_step(sequence.random.choice(procedures))
        sequence.check_cluster()
