// The program keys and sessions of a person who has a directory account.

import { createButton, createNotice, createRow, createTable, getElement } from "./dom.js";
import { createKeyNotice } from "./keys.js";

const KEYS_PATH = "/v1/me/keys";
const SESSIONS_PATH = "/v1/me/sessions";
const SIGN_OUT_TIMEOUT_MS = 10000;

const formatTime = (unixS) => new Date(1000 * unixS).toLocaleString();

/** `account` is the body of GET /v1/me. */
export function showCredentials(client, account) {
  const view = getElement("credentials-view");
  const notices = getElement("credential-notices");
  const applyChange = async (change) => {
    if (view.inert) return;
    view.inert = true;
    try {
      if (change) notices.replaceChildren(...(await change()));
    } catch (error) {
      notices.append(createNotice("error", error.message));
    }
    await showLists().catch((error) => notices.append(createNotice("error", error.message)));
    view.inert = false;
  };
  const createRevokeCell = (path, { id }, question) => {
    const revoke = async () => {
      await client.sendChange("DELETE", `${path}/${id}`);
      return [];
    };
    if (id === account.id) return "In use here";
    return createButton("Revoke", () => confirm(question) && applyChange(revoke));
  };
  const showLists = async () => {
    const keys = await client.requestJson("GET", KEYS_PATH);
    const sessions = await client.requestJson("GET", SESSIONS_PATH);
    const keyRows = keys.data.map((key) =>
      createRow([
        key.is_disabled ? `${key.name} (disabled until an administrator confirms it)` : key.name,
        key.admin ? `${key.id} (administrator)` : key.id,
        formatTime(key.created_at),
        createRevokeCell(KEYS_PATH, key, `Revoke the key “${key.name}”?`),
      ]),
    );
    const sessionRows = sessions.data.map((session) =>
      createRow([
        session.client_address,
        formatTime(session.created_at),
        formatTime(session.expires_at),
        createRevokeCell(SESSIONS_PATH, session, `End the session at ${session.client_address}?`),
      ]),
    );
    getElement("own-keys").replaceChildren(createTable(["Name", "Key", "Created", ""], keyRows));
    getElement("sessions").replaceChildren(createTable(["Address", "Signed in", "Expires", ""], sessionRows));
  };
  getElement("create-own-key").onsubmit = (event) => {
    event.preventDefault();
    applyChange(async () => {
      const key = await client.sendChange("POST", KEYS_PATH, { name: getElement("own-key-name").value });
      event.target.reset();
      return [createKeyNotice(`The key “${key.name}” is shown only now: `, key)];
    });
  };
  applyChange();
}

/** Revokes the session that `account` uses, if any. Returns false if that is not confirmed. */
export async function endSession(client, account) {
  if (!account.id.startsWith("session_")) return true;
  const signal = AbortSignal.timeout(SIGN_OUT_TIMEOUT_MS);
  try {
    await client.requestJson("DELETE", `${SESSIONS_PATH}/${account.id}`, undefined, signal);
    return true;
  } catch (error) {
    return error.code === "invalid_api_key";
  }
}
