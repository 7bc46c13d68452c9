// The sign-in form: a key, or a name and password if the cluster has a directory.

import { ClusterClient } from "./client.js";
import { createNotice, getElement } from "./dom.js";

/** `signIn` receives a key or a session's token, and the storage that is to keep it. */
export async function prepareSignInForm(signIn) {
  const form = getElement("sign-in");
  const notices = getElement("sign-in-notices");
  const { username, password, accountFields, keyFields, otherMethod, submitButton } = form.elements;
  const client = new ClusterClient("");
  const selectMethod = (usesAccount) => {
    accountFields.hidden = accountFields.disabled = !usesAccount;
    keyFields.hidden = keyFields.disabled = usesAccount;
    otherMethod.textContent = usesAccount ? "Use a key instead" : "Use your office account instead";
  };
  const createSession = async () => {
    const body = { username: username.value, password: password.value };
    password.value = "";
    return (await client.requestJson("POST", "/v1/sign_in", body)).api_key;
  };
  otherMethod.onclick = () => {
    selectMethod(accountFields.hidden);
    showSignInForm();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    const storage = getElement("remember-key").checked ? localStorage : sessionStorage;
    submitButton.disabled = true;
    notices.replaceChildren();
    try {
      await signIn(keyFields.hidden ? await createSession() : getElement("api-key").value.trim(), storage);
    } catch (error) {
      notices.replaceChildren(createNotice("error", error.message));
    }
    submitButton.disabled = false;
  };
  const methods = await client.requestJson("GET", "/v1/sign_in").catch(() => ({}));
  otherMethod.hidden = methods.has_directory === false;
  selectMethod(methods.has_directory === true);
}

export function showSignInForm() {
  getElement("sign-in").hidden = false;
  getElement("sign-in").querySelector("input:enabled").focus();
}
