"""`seqsplit verify` compares every field of a record's tokens."""

import copy
import json

from api_support import CHAT_PATH, build_chat_body
from local_cluster import run_seqsplit


def test_verify_reports_each_changed_field_of_a_token(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    changes = [{}, {"plan_id": "0" * 32}, {"logprob": 0.0}, {"logprob": 0.0, "top_logprobs": []}]
    for fields in ({}, {"logprobs": True}, {"logprobs": True, "top_logprobs": 2}):
        reply = node.request_json(CHAT_PATH, build_chat_body(**fields))
        record = node.request_json(f"/v1/records/{reply['id']}")
        paths = [tmp_path / f"{index}.json" for index in range(len(changes))]
        for path, change in zip(paths, changes, strict=True):
            changed_record = copy.deepcopy(record)
            changed_record["tokens"][0] |= change
            path.write_text(json.dumps(changed_record))
        result = run_seqsplit("verify", "--model", cluster.model, *paths, check=False)
        verdicts = [line.split()[0] for line in result.stdout.splitlines()]
        assert verdicts == ["OK", "FAILED", "FAILED", "FAILED"], result
