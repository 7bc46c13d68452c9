"""A browser signs in with an account of Debian's slapd."""

import pytest
from directory_support import PASSWORD, LocalDirectory, get_key_status
from local_cluster import wait_until
from selenium.webdriver.common.keys import Keys


@pytest.fixture(scope="module")
def directory(cluster, tmp_path_factory):
    with LocalDirectory(tmp_path_factory.mktemp("slapd")) as local_directory:
        local_directory.configure_cluster(cluster)
        yield local_directory


def enter_account(page, url, username, password=PASSWORD):
    page.browser.get(url)
    page.find("#username").send_keys(username)
    page.find("#password").send_keys(password, Keys.ENTER)


def test_person_signs_in_creates_a_key_and_signs_out(cluster, directory, page):
    node = cluster.nodes[0]
    enter_account(page, node.url, directory.create_account().username, "wrong")
    page.wait_for_text("#sign-in-notices", "name or password is wrong")
    page.find("#password").send_keys(PASSWORD, Keys.ENTER)
    page.wait_for_text("#account-name", "Ada Byron")
    stored = page.browser.execute_script("return { ...sessionStorage, ...localStorage }")
    assert "horse" not in str(stored)

    page.find("#credentials-link").click()
    page.wait_for_text("#credentials-view:not([inert]) #sessions", "In use here")
    page.find("#own-key-name").send_keys("<b>Outlook</b>", Keys.ENTER)
    page.wait_for_text("#credentials-view:not([inert]) #own-keys td", "<b>Outlook</b>")
    api_key = page.find("#credential-notices code").text
    assert get_key_status(node, api_key) == 200
    page.find("#own-keys button").click()
    page.browser.switch_to.alert.accept()
    wait_until(lambda: page.get_texts("#own-keys td") == [])
    assert get_key_status(node, api_key) == 401

    assert get_key_status(node, stored["seqsplit_api_key"]) == 200
    page.find("#sign-out").click()
    page.find("#username")
    assert get_key_status(node, stored["seqsplit_api_key"]) == 401
    page.find("[name=otherMethod]").click()
    page.find("#api-key").send_keys(cluster.api_key, Keys.ENTER)
    page.find("a[href='#keys']").click()
    page.wait_for_text("#keys td", "Account ada")


def test_session_continues_after_a_crash_and_ends_with_its_account(start_cluster, directory, page):
    cluster, account = start_cluster(), directory.create_account()
    directory.configure_cluster(cluster)
    enter_account(page, cluster.nodes[0].url, account.username)
    page.find("textarea")
    cluster.nodes[0].stop()
    page.ask_question("Who pays?")
    assert page.wait_for_answers(1)[0]
    cluster.start_node(cluster.nodes[0])
    token = page.browser.execute_script("return sessionStorage.seqsplit_api_key")
    directory.modify_entry(account.dn, "add", "shadowExpire", "1")
    wait_until(lambda: {get_key_status(node, token) for node in cluster.nodes} == {401})
    page.browser.execute_script("location.hash = '#credentials'")
    page.wait_for_text("#sign-in-notices", "Sign in again")
