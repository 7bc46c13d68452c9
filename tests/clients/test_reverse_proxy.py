"""Streams through nginx, with its default buffering and a short idle timeout."""

import http.client
import json
import signal
import subprocess
import time

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from browser_support import Page
from local_cluster import open_url, reserve_port, wait_until

IDLE_TIMEOUT_S = 2
NGINX_CONFIGURATION = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
  access_log off;
  client_body_temp_path temporary;
  fastcgi_temp_path temporary;
  proxy_temp_path temporary;
  scgi_temp_path temporary;
  uwsgi_temp_path temporary;
  server {{
    listen 127.0.0.1:{port};
    location /contracts/ {{
      proxy_pass {node_url}/;
    }}
    location / {{
      proxy_pass {node_url};
      proxy_read_timeout {idle_timeout_s}s;
    }}
  }}
}}
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, model=SLOW_MODEL)


@pytest.fixture
def proxy_url(cluster, tmp_path):
    port = reserve_port()
    path = tmp_path / "nginx.conf"
    fields = {"port": port, "node_url": cluster.nodes[0].url, "idle_timeout_s": IDLE_TIMEOUT_S}
    path.write_text(NGINX_CONFIGURATION.format(**fields))
    with subprocess.Popen(["/usr/sbin/nginx", "-p", tmp_path, "-c", path, "-e", "stderr"]) as nginx:
        try:
            url = f"http://127.0.0.1:{port}"
            wait_until(lambda: open_url(url + "/health", None).status == 200)
            yield url
        finally:
            nginx.kill()


def test_stream_survives_a_pause_of_three_idle_timeouts(cluster, proxy_url):
    body = build_chat_body(token_count=600, stream=True)
    with open_url(proxy_url + CHAT_PATH, cluster.api_key, body) as response:
        first_event = next(read_events(response))
        # No token can be stored on two machines while the second is stopped.
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        time.sleep(3 * IDLE_TIMEOUT_S)
        cluster.nodes[1].send_signal(signal.SIGCONT)
        rest = response.read().splitlines(keepends=True)
    # A node that is cut off also sends ": draining" every 2 s, after 7 or 8 keep-alive comments.
    stream = b"".join(line for line in rest if line != b": draining\n")
    assert b": keep-alive\n" * 6 * IDLE_TIMEOUT_S in stream
    assert rest[-2] == b"data: [DONE]\n"
    chunks = [first_event, *(json.loads(line[6:]) for line in rest if line.startswith(b"data: {"))]
    assert [chunk["seqsplit"]["index"] for chunk in chunks] == list(range(600))
    cluster.verify_response(first_event["id"])


def test_crash_of_the_node_is_an_error_and_not_the_end_of_the_stream(cluster, proxy_url):
    body = build_chat_body(token_count=30000, stream=True)
    with open_url(proxy_url + CHAT_PATH, cluster.api_key, body) as response:
        next(read_events(response))
        cluster.nodes[0].stop()
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            response.read()


def test_proxy_does_close_a_silent_connection(cluster, proxy_url):
    body = build_chat_body(token_count=30000)
    assert open_url(proxy_url + CHAT_PATH, cluster.api_key, body).status == 504


def test_page_works_under_a_path_prefix(cluster, proxy_url, browser):
    # No node advertises the proxy's URL, so the browser logs refused cross-origin probes.
    page = Page(browser)
    page.sign_in(proxy_url + "/contracts/", cluster.api_key)
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    script = "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    urls = [url for url in page.browser.execute_script(script) if not url.endswith("/health")]
    assert urls
    assert all(url.startswith(proxy_url + "/contracts/") for url in urls)
    page.find("#new-conversation").click()
    assert page.browser.current_url == proxy_url + "/contracts/"
