"""Headless Chromium, and the actions of a person on the web page."""

import base64
import shutil

from local_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.expected_conditions import alert_is_present

# Adds fields to the page's requests, so that the random model's answer has a set length.
FETCH_WRAPPER = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  if (!url.endsWith("/v1/responses")) return originalFetch(url, options);
  const limits = { min_tokens: window.tokenCount, max_output_tokens: window.tokenCount };
  const body = JSON.stringify({ ...JSON.parse(options.body), ...limits });
  return originalFetch(url, { ...options, body });
};
"""
# A schema makes `arguments[0]` the text of each answer.
FORCE_ANSWER_SCRIPT = """
const format = { type: "json_schema", name: "answer", schema: { const: arguments[0] } };
const originalFetch = window.fetch;
window.fetch = (url, options) => {
  if (!url.endsWith("/v1/responses")) return originalFetch(url, options);
  const body = JSON.stringify({ ...JSON.parse(options.body), text: { format } });
  return originalFetch(url, { ...options, body });
};
"""
DROP_SCRIPT = """
const dataTransfer = new DataTransfer();
const bytes = Uint8Array.from(atob(arguments[1]), (character) => character.charCodeAt(0));
dataTransfer.items.add(new File([bytes], arguments[0]));
document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
"""


def start_browser(*flags):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium's sandbox does not start as root, which is the user in a container.
    for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", *flags):
        options.add_argument(flag)
    options.add_argument("--window-size=1360,900")
    options.add_argument("--no-proxy-server")
    resolver_rules = "MAP alias.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
    options.add_argument(f"--host-resolver-rules={resolver_rules}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


class Page:
    """A new tab of `browser`."""

    def __init__(self, browser):
        self.browser = browser
        browser.switch_to.new_window("tab")
        self.window_handle = browser.current_window_handle
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": FETCH_WRAPPER})

    def activate_tab(self):
        self.browser.switch_to.window(self.window_handle)

    def find(self, selector):
        def find_displayed():
            script = "return [...document.querySelectorAll(arguments[0])]"
            script += ".filter((element) => element.checkVisibility())"
            return self.browser.execute_script(script, selector)

        return wait_until(find_displayed)[0]

    def get_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.browser.execute_script(script, selector)

    def wait_for_text(self, selector, expected):
        wait_until(lambda: any(expected in text for text in self.get_texts(selector)))

    def wait_for_dialog(self, expected):
        """Returns the open dialog, whose text must contain `expected`."""
        dialog = wait_until(lambda: alert_is_present()(self.browser))
        assert expected in dialog.text
        return dialog

    def sign_in(self, url, api_key):
        self.browser.get(url)
        self.find("#api-key").send_keys(api_key, Keys.ENTER)

    def drop_file(self, name, file_bytes):
        self.find("textarea")
        self.browser.execute_script(DROP_SCRIPT, name, base64.b64encode(file_bytes).decode())

    def download_file(self, selector, path):
        """Clicks `selector`, and returns `path` once the browser has saved that file."""
        behavior = {"behavior": "allow", "downloadPath": str(path.parent)}
        self.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
        self.find(selector).click()
        wait_until(lambda: path.exists() and path.stat().st_size > 0)
        return path

    def ask_question(self, question, token_count=30):
        self.browser.execute_script("window.tokenCount = arguments[0]", token_count)
        self.find("textarea").send_keys(question, Keys.ENTER)

    def wait_for_answers(self, answer_count):
        wait_until(lambda: len(self.get_texts(".turn:not(.pending)")) == answer_count, 90)
        script = "return [...document.querySelectorAll('.answer')].map((e) => e.dataset.markdown)"
        return self.browser.execute_script(script)

    def wait_for_first_text(self):
        wait_until(lambda: any(self.get_texts(".pending .answer")))


def read_responses(node, api_key):
    """Returns the key's stored responses, oldest first."""
    records = node.request_json("/v1/records", api_key=api_key)["data"]
    return [node.request_json(f"/v1/responses/{r['id']}", api_key=api_key) for r in records[::-1]]
