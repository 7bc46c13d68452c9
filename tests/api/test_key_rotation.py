"""Rotations of the page and of `keys rotate` whose request is late or whose reply is lost."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from api_support import create_key
from local_cluster import run_seqsplit, wait_until
from web.test_web_page_history import HOLD_REQUESTS_SCRIPT, click_new_key

KEYS_PATH = "/v1/admin/keys"
NEXT_KEY_PATH = "/v1/admin/next_key"
# The first rotation fails for the page, and reaches the node at `await sendAbandonedRequest()`.
ABANDON_ROTATION_SCRIPT = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  if (!url.endsWith("/rotate") || window.sendAbandonedRequest) return originalFetch(url, options);
  window.sendAbandonedRequest = () => originalFetch(url, options);
  throw new TypeError("Failed to fetch");
};
"""


@contextlib.contextmanager
def run_dropping_proxy(node):
    """Drops rotations and forwards the rest. Yields its URL and each rotation's (path, body)."""
    dropped_requests = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self, request_body=None):
            api_key = self.headers["Authorization"].split()[1]
            body = json.dumps(node.request_json(self.path, request_body, api_key=api_key)).encode()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.path.endswith("/rotate"):
                dropped_requests.append((self.path, body))
            else:
                self.do_GET(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", dropped_requests
        finally:
            server.shutdown()


def abandon_command_rotation(node, api_key, key_id):
    """Returns the output of a failed `keys rotate`, and the path and body of its request."""
    with run_dropping_proxy(node) as (url, dropped_requests):
        arguments = ["keys", "rotate", key_id, "--url", url, "--api-key", api_key]
        result = run_seqsplit(*arguments, check=False)
    assert result.returncode == 1
    (request,) = dropped_requests
    return result.stdout.strip(), request


def abandon_page_rotation(page, name):
    page.browser.execute_script(ABANDON_ROTATION_SCRIPT)
    old_table = page.find("#keys table")
    click_new_key(page, name)
    page.browser.switch_to.alert.accept()
    page.wait_for_text("#key-notices", "may still take effect")
    wait_until(lambda: page.find("#keys table") != old_table)


def create_admin_key(node, name):
    return node.request_json(KEYS_PATH, {"name": name, "admin": True})


def test_commands_abandoned_rotation_keeps_the_later_key(cluster):
    node, key_id = cluster.nodes[0], create_key(cluster, "Ana")["id"]
    _, request = abandon_command_rotation(node, cluster.api_key, key_id)
    api_key = cluster.run_command("keys", "rotate", key_id).stdout.strip()
    node.request_json(*request, expected_status=409)
    assert node.request_json("/v1/me", api_key=api_key)["name"] == "Ana"


def test_abandoned_rotation_does_not_undo_a_revocation(cluster):
    node, key_id = cluster.nodes[0], create_key(cluster, "Gus")["id"]
    _, earlier_request = abandon_command_rotation(node, cluster.api_key, key_id)
    cluster.run_command("keys", "revoke", key_id)
    node.request_json(*earlier_request, expected_status=409)
    assert "Gus" not in cluster.run_command("keys", "list").stdout

    _, later_request = abandon_command_rotation(node, cluster.api_key, key_id)
    api_key = cluster.run_command("keys", "rotate", key_id).stdout.strip()
    for request in (earlier_request, later_request):
        node.request_json(*request, expected_status=409)
    assert node.request_json("/v1/me", api_key=api_key)["name"] == "Gus"


def test_only_the_latest_own_key_from_the_cluster_can_be_supplied(cluster):
    node = cluster.nodes[0]
    own_key = create_admin_key(node, "Hal")
    path, old_api_key = f"{KEYS_PATH}/{own_key['id']}/rotate", own_key["api_key"]
    guessable_body = {"api_key": "sk-" + "0" * 48}
    node.request_json(path, guessable_body, 409, api_key=old_api_key)
    earlier_key, latest_key, foreign_key = (
        node.request_json(NEXT_KEY_PATH, {}, api_key=api_key)["api_key"]
        for api_key in (old_api_key, old_api_key, cluster.api_key)
    )
    for api_key in (guessable_body["api_key"], earlier_key, foreign_key):
        node.request_json(path, {"api_key": api_key}, 409, api_key=old_api_key)
    node.request_json("/v1/me", expected_status=401, api_key=latest_key)
    cluster.nodes[1].request_json(path, {"api_key": latest_key}, api_key=old_api_key)
    assert node.request_json("/v1/me", api_key=latest_key)["name"] == "Hal"


def test_command_prints_the_own_key_although_the_reply_is_lost(cluster):
    node = cluster.nodes[0]
    old_key = create_admin_key(node, "Bo")
    api_key, request = abandon_command_rotation(node, old_key["api_key"], old_key["id"])
    node.request_json(*request, api_key=old_key["api_key"])
    new_key = node.request_json("/v1/me", api_key=api_key)
    result = run_seqsplit("keys", "rotate", new_key["id"], "--url", node.url, "--api-key", api_key)
    assert node.request_json("/v1/me", api_key=result.stdout.strip())["rotation_count"] == 2


def test_supplied_key_must_be_a_new_own_key_of_full_length(cluster):
    node = cluster.nodes[0]
    own_key, other_key, revoked_key = (create_admin_key(node, "Cy") for _ in range(3))
    node.request_json(f"{KEYS_PATH}/{revoked_key['id']}", method="DELETE")
    for key, api_key, status in [
        (other_key, "sk-" + "1" * 48, 400),
        (own_key, "sk-1234", 400),
        (own_key, own_key["api_key"], 409),
        (own_key, other_key["api_key"], 409),
        (own_key, revoked_key["api_key"], 409),
    ]:
        path = f"{KEYS_PATH}/{key['id']}/rotate"
        node.request_json(path, {"api_key": api_key}, status, api_key=own_key["api_key"])
    for key in (own_key, other_key):
        assert node.request_json("/v1/me", api_key=key["api_key"])["id"] == key["id"]


def test_pages_abandoned_rotation_keeps_the_later_key(cluster, page):
    node = cluster.nodes[0]
    create_key(cluster, "Di")
    page.sign_in(node.url + "/#keys", cluster.api_key)
    abandon_page_rotation(page, "Di")
    click_new_key(page, "Di")
    page.browser.switch_to.alert.accept()
    api_key = page.find("#key-notices code").text
    page.browser.execute_script("await sendAbandonedRequest()")
    assert node.request_json("/v1/me", api_key=api_key)["name"] == "Di"


def test_page_adopts_the_own_key_although_the_reply_is_lost(cluster, page):
    node = cluster.nodes[0]
    page.sign_in(node.url + "/#keys", create_admin_key(node, "Ed")["api_key"])
    abandon_page_rotation(page, "Ed")
    page.browser.execute_script("await sendAbandonedRequest()")
    (api_key,) = page.get_texts("#key-notices code")
    new_key_id = node.request_json("/v1/me", api_key=api_key)["id"]
    page.find("a[href='#dashboard']").click()
    page.find("a[href='#keys']").click()
    page.wait_for_text("#keys td", new_key_id)
    page.browser.refresh()
    page.wait_for_text("#keys td", new_key_id)


def test_page_keeps_a_key_that_arrives_in_another_view(cluster, page):
    node = cluster.nodes[0]
    create_key(cluster, "Flo")
    page.sign_in(node.url + "/#keys", cluster.api_key)
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "/rotate$")
    click_new_key(page, "Flo")
    page.browser.switch_to.alert.accept()
    page.find("a[href='#dashboard']").click()
    page.find("#dashboard-view")
    page.browser.execute_script("releaseRequests()")
    keys = wait_until(lambda: page.get_texts("#key-notices code"))
    page.find("a[href='#keys']").click()
    page.find("#keys-view")
    assert page.get_texts("#key-notices code") == keys
