"""Tests `seqsplit model` against a mock of the Hugging Face Hub on loopback."""

import hashlib
import json
import re
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from tiny_checkpoints import (
    build_model,
    read_error,
    read_model_hash,
    save_checkpoint,
    start_seqsplit,
)

NAME = "owner/name"
COMMIT = "0123456789abcdef0123456789abcdef01234567"
TREE_PATH = f"/api/models/{NAME}/tree/{COMMIT}"
WEIGHTS = "model.safetensors"
PARTIAL_BYTE_COUNT = 100_000


def describe_file(name, contents):
    object_id = hashlib.sha1(b"blob %d\0" % len(contents) + contents).hexdigest()
    entry = {"type": "file", "path": name, "size": len(contents), "oid": object_id}
    if name == WEIGHTS:
        entry |= {"oid": "0" * 40, "lfs": {"oid": hashlib.sha256(contents).hexdigest()}}
    return entry


class HubHandler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def send_body(self, status, body, sent_byte_count=None, **headers):
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:sent_byte_count])

    def do_GET(self):
        hub = self.server
        name = self.path.partition(f"/resolve/{COMMIT}/")[2] or self.path.rsplit("/", 1)[1]
        hub.requests.append((name, self.headers))
        if hub.token and self.headers["Authorization"] != f"Bearer {hub.token}":
            self.send_body(401, b"")
        elif self.path == f"/api/models/{NAME}/revision/main":
            self.send_body(200, json.dumps({"sha": COMMIT}).encode())
        elif self.path.startswith(TREE_PATH):
            self.send_tree_page()
        elif self.path != f"/{NAME}/resolve/{COMMIT}/{name}":
            self.send_body(404, b"")
        elif name == WEIGHTS and hub.storage_url:
            self.send_response(302)
            self.send_header("Location", hub.storage_url + self.path)
            self.end_headers()
        else:
            self.send_file(name, hub.faults[name].pop(0) if hub.faults.get(name) else None)

    def send_tree_page(self):
        hub = self.server
        path, _, cursor = self.path.partition("?cursor=")
        directory = path.removeprefix(TREE_PATH).lstrip("/")
        items = [item for item in hub.files.items() if item[0].rpartition("/")[0] == directory]
        end = int(cursor or 0) + hub.page_size
        tree = [describe_file(*item) for item in items[end - hub.page_size : end]]
        link = f'<{hub.url}{path}?cursor={end}>; rel="next"' if end < len(items) else ""
        self.send_body(200, json.dumps(tree).encode(), Link=link)

    def send_file(self, name, fault):
        contents = self.server.files[name]
        if isinstance(fault, int):
            self.send_body(fault, b"an error page")
            return
        if isinstance(fault, dict):
            self.send_body(429, b"", **fault)
            return
        if fault == "corrupt":
            contents = contents[:-1] + bytes([contents[-1] ^ 1])
        match = fault != "ignore_range" and re.fullmatch(
            r"bytes=(\d+)-", self.headers["Range"] or ""
        )
        self.send_body(
            206 if match else 200,
            contents[int(match[1]) :] if match else contents,
            PARTIAL_BYTE_COUNT if fault == "disconnect" else None,
        )


class MockHub(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, files, cache_directory, tls_context=None):
        super().__init__(("127.0.0.1", 0), HubHandler)
        self.url = f"http{'s' if tls_context else ''}://127.0.0.1:{self.server_port}"
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.files = files
        self.cache_directory = cache_directory
        self.token = ""
        self.page_size = 1000
        self.storage_url = ""
        self.faults = {}  # For each file name, the faults of its next requests.
        self.requests = []
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def start_download(self, name=NAME, token="", **variables):
        arguments = ["model", "--threads", 1, "--model", name]
        variables |= {"HF_ENDPOINT": self.url, "HF_TOKEN": token, "HF_HOME": self.cache_directory}
        return start_seqsplit(self.cache_directory, *arguments, no_proxy="*", **variables)

    def list_weight_ranges(self):
        return [headers["Range"] for name, headers in self.requests if name == WEIGHTS]


@pytest.fixture(scope="module")
def checkpoint_directory(tmp_path_factory):
    return save_checkpoint(build_model("llama"), tmp_path_factory.mktemp("checkpoint"))


@pytest.fixture(scope="module")
def expected_hash(checkpoint_directory, tmp_path_factory):
    cache_directory = tmp_path_factory.mktemp("cache")
    return read_model_hash(
        start_seqsplit(cache_directory, "model", "--model", checkpoint_directory)
    )


@pytest.fixture
def hub(checkpoint_directory, tmp_path):
    files = {path.name: path.read_bytes() for path in checkpoint_directory.iterdir()}
    with MockHub(files | {"pytorch_model.bin": b"unused"}, tmp_path) as hub:
        yield hub


def test_six_processes_download_once_and_later_starts_are_offline(hub, expected_hash):
    processes = [hub.start_download() for _ in range(6)]
    assert [read_model_hash(process) for process in processes] == [expected_hash] * 6
    names = [name for name, _ in hub.requests]
    assert len(names) == len(set(names))
    assert "pytorch_model.bin" not in names
    assert read_model_hash(hub.start_download()) == expected_hash
    assert len(hub.requests) == len(names)


def test_resumes_after_transient_failures(hub, expected_hash):
    hub.faults[WEIGHTS] = ["disconnect", 503, "disconnect"]
    assert read_model_hash(hub.start_download()) == expected_hash
    assert hub.list_weight_ranges() == [None, "bytes=100000-", "bytes=100000-", "bytes=200000-"]


def test_resumes_in_a_later_process(hub, expected_hash):
    hub.faults[WEIGHTS] = ["disconnect", 404]
    assert "HTTP 404" in read_error(hub.start_download())
    assert not (hub.cache_directory / "models" / NAME).exists()
    assert read_model_hash(hub.start_download()) == expected_hash
    assert hub.list_weight_ranges()[-1] == "bytes=100000-"


def test_restarts_if_the_server_ignores_the_range(hub, expected_hash):
    hub.faults[WEIGHTS] = ["disconnect", "ignore_range"]
    assert read_model_hash(hub.start_download()) == expected_hash
    assert len(hub.list_weight_ranges()) == 2


@pytest.mark.parametrize("name", [WEIGHTS, "tokenizer.json"])
def test_rejects_a_file_with_another_hash(hub, expected_hash, name):
    hub.faults[name] = ["corrupt"] * 3
    assert f"{name} does not have the hash" in read_error(hub.start_download())
    assert read_model_hash(hub.start_download()) == expected_hash


def test_detects_damage_after_the_download(hub):
    read_model_hash(hub.start_download())
    with (hub.cache_directory / "models" / NAME / WEIGHTS).open("r+b") as file:
        file.seek(-4, 2)
        file.write(bytes(4))
    assert f"{WEIGHTS} has changed since it was downloaded" in read_error(hub.start_download())


def test_sends_the_token_only_to_the_hub(hub, expected_hash):
    hub.token = "test-token"
    assert "HF_TOKEN" in read_error(hub.start_download())
    with MockHub(hub.files, hub.cache_directory) as storage:
        hub.storage_url = storage.url
        assert read_model_hash(hub.start_download(token=hub.token)) == expected_hash
        assert [headers["Authorization"] for _, headers in storage.requests] == [None]


@pytest.mark.parametrize(
    ("variables", "expected_header"),
    [
        ({}, "Bearer active"),
        ({"token": "variable"}, "Bearer variable"),
        ({"HF_HUB_DISABLE_IMPLICIT_TOKEN": "0"}, "Bearer active"),
        ({"HF_HUB_DISABLE_IMPLICIT_TOKEN": "1"}, None),
        ({"HF_HUB_DISABLE_IMPLICIT_TOKEN": "true", "token": "variable"}, None),
        ({"HF_PROFILE": "ada.work", "token": "variable"}, "Bearer profile"),
        ({"HF_PROFILE": "unknown", "token": "variable"}, None),
    ],
)
def test_selects_the_token_as_huggingface_hub_does(hub, expected_hash, variables, expected_header):
    hub.cache_directory.mkdir(parents=True, exist_ok=True)
    (hub.cache_directory / "token").write_text("active")
    (hub.cache_directory / "stored_tokens").write_text("[oauth-ada.work]\nhf_token = profile\n\n")
    hub.token = expected_header and expected_header.removeprefix("Bearer ")
    assert read_model_hash(hub.start_download(**variables)) == expected_hash
    assert {headers["Authorization"] for _, headers in hub.requests} == {expected_header}


def test_refuses_an_unsupported_model_before_its_weights(hub):
    hub.files["config.json"] = b'{"model_type": "mamba"}'
    assert "model_type mamba is not supported" in read_error(hub.start_download())
    assert hub.list_weight_ranges() == []


def test_names_a_missing_model_or_file(hub):
    assert "model owner/absent" in read_error(hub.start_download("owner/absent"))
    assert "has no a.gguf" in read_error(hub.start_download(f"{NAME}/a.gguf"))


def test_downloads_a_gguf_file_alone(hub):
    hub.files["a.gguf"] = b"GGUF\1\0\0\0"
    assert "GGUF version 1" in read_error(hub.start_download(f"{NAME}/a.gguf"))
    assert [name for name, _ in hub.requests] == ["main", COMMIT, "a.gguf"]


def test_downloads_a_gguf_file_from_a_subdirectory(hub):
    hub.files |= {"a.gguf": b"not this file", "q8/a.gguf": b"GGUF\1\0\0\0"}
    read_error(hub.start_download(f"{NAME}/a.gguf"))
    assert "GGUF version 1" in read_error(hub.start_download(f"{NAME}/q8/a.gguf"))


def test_reads_every_page_of_a_listing(hub, expected_hash):
    hub.page_size = 1
    assert read_model_hash(hub.start_download()) == expected_hash


def test_offline_mode_sends_no_request(hub):
    assert "HF_HUB_OFFLINE" in read_error(hub.start_download(HF_HUB_OFFLINE="true"))
    assert hub.requests == []


def test_uses_the_token_of_a_login(hub, expected_hash):
    hub.token = "test-token"
    (hub.cache_directory / "token").write_text(hub.token + "\n")
    assert read_model_hash(hub.start_download()) == expected_hash


@pytest.mark.parametrize("headers", [{"Retry-After": "2"}, {"RateLimit": '"resolvers";r=0;t=2'}])
def test_waits_as_long_as_a_rate_limit_asks(hub, expected_hash, headers):
    hub.faults[WEIGHTS] = [headers]
    start_time = time.monotonic()
    assert read_model_hash(hub.start_download()) == expected_hash
    assert time.monotonic() - start_time >= 2


def test_trusts_the_authorities_of_ssl_cert_file(hub, expected_hash, tmp_path):
    certificate, key = tmp_path / "hub.crt", tmp_path / "hub.key"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=hub"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(certificate, key)
    with MockHub(hub.files, tmp_path, tls_context) as tls_hub:
        assert "certificate" in read_error(tls_hub.start_download())
        assert read_model_hash(tls_hub.start_download(SSL_CERT_FILE=certificate)) == expected_hash


def test_the_hash_of_a_published_model_is_stable(tmp_path):
    """Records and calibration tables name a model by this hash."""
    process = start_seqsplit(tmp_path, "model", "--model", "HuggingFaceTB/SmolLM2-135M-Instruct")
    assert read_model_hash(process) == "5b2f5892c70b590a56f806ca7087729b"
