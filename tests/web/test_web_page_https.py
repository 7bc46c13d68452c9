"""The web page on a cluster that `seqsplit init` and `seqsplit join` have set up with HTTPS."""

import base64
import hashlib
import re
import ssl
import subprocess

import pytest
from api_support import SLOW_MODEL
from browser_support import Page, start_browser
from local_cluster import open_url, run_seqsplit, wait_until
from machine import parse_join_arguments


@pytest.fixture
def machines(create_machine):
    first, *others = machines = list(map(create_machine, ["first", "second", "third"]))
    output = run_seqsplit("init", *first.flags, "--model", SLOW_MODEL).stdout
    first.start_node()
    for machine in others:
        run_seqsplit(*parse_join_arguments(output), *machine.flags)
        machine.start_node()
    trust = ssl.create_default_context(cafile=first.directory / "data/ca.crt")
    for machine in machines:
        machine.api_key = re.search(r"sk-\w+", output)[0]
        url = machine.url + "/health"
        wait_until(lambda url=url: open_url(url, None, tls_context=trust).status == 200)
    return machines


def start_trusting_browser(machines):
    """Returns a browser that accepts the HTTPS certificates of `machines` and no others."""
    key_hashes = []
    for machine in machines:
        key_path = machine.directory / "data/https.key"
        command = ["openssl", "pkey", "-in", key_path, "-pubout", "-outform", "DER"]
        digest = hashlib.sha256(subprocess.check_output(command)).digest()
        key_hashes.append(base64.b64encode(digest).decode())
    return start_browser("--ignore-certificate-errors-spki-list=" + ",".join(key_hashes))


def test_plain_address_is_redirected_and_the_answer_survives_its_node(machines):
    with start_trusting_browser(machines) as browser:
        page = Page(browser)
        page.sign_in(machines[0].url.replace("https:", "http:"), machines[0].api_key)
        assert browser.current_url.startswith(machines[0].url)
        page.ask_question("Go on.", 600)
        page.wait_for_first_text()
        machines[0].processes[0].kill()
        assert page.get_texts(".turn.pending")
        answers = page.wait_for_answers(1)
        assert page.get_texts(".notice.warning, .notice.error") == [
            "The answer reached its length limit."
        ]
        page.sign_in(machines[2].url, machines[2].api_key)
        page.find("#conversations a").click()
        assert page.wait_for_answers(1) == answers


def test_page_names_the_reason_why_it_cannot_fail_over(machines):
    second = machines[1]
    with start_trusting_browser([second]) as browser:
        page = Page(browser)
        page.sign_in(second.url, second.api_key)
        link = page.find("#failover-notices a").get_property("href")
        script = "return fetch(arguments[0]).then((response) => response.text())"
        expected = (machines[0].directory / "data/ca.crt").read_text()
        assert browser.execute_script(script, link) == expected
        page.sign_in(second.url.replace("127.0.0.1", "alias.test"), second.api_key)
        page.wait_for_text("#failover-notices", "Use https://127.0.0.1:")
