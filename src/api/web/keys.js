// The administrator's list of people and their keys.

import {
  createButton,
  createCopyButton,
  createElement,
  createNotice,
  createRow,
  createTable,
  createUnreachedNotices,
  getElement,
} from "./dom.js";

const KEYS_PATH = "/v1/admin/keys";

export function showKeys(client) {
  getElement("create-key").onsubmit = (event) => {
    event.preventDefault();
    applyChange(client, () => createKey(client));
  };
  applyChange(client, () => []);
}

/** Runs `change`, shows the notices that it returns, and lists the keys again. */
async function applyChange(client, change) {
  const notices = getElement("key-notices");
  try {
    notices.replaceChildren(...(await change()));
    const keys = await client.requestJson("GET", KEYS_PATH);
    const rows = keys.data.map((key) => {
      const onRevoke = () => applyChange(client, () => revokeKey(client, key));
      const revoke = createButton("Revoke", onRevoke);
      return createRow([key.name, key.admin ? "Administrator" : "Staff", key.id, revoke]);
    });
    getElement("keys").replaceChildren(createTable(["Name", "Role", "ID", ""], rows));
  } catch (error) {
    notices.append(createNotice("error", error.message));
  }
}

async function createKey(client) {
  const body = { name: getElement("key-name").value, admin: getElement("key-admin").checked };
  const key = await client.requestJson("POST", KEYS_PATH, body);
  getElement("create-key").reset();
  const code = createElement("code", {}, key.api_key);
  const copyButton = createCopyButton(() => key.api_key);
  return [createNotice("info", `The key for ${key.name} is shown only now: `, code, copyButton)];
}

async function revokeKey(client, key) {
  const question = `Revoke the key of ${key.name}? Nobody can open its conversations afterwards.`;
  if (!confirm(question)) return [];
  const reply = await client.requestJson("DELETE", `${KEYS_PATH}/${key.id}`);
  return createUnreachedNotices(reply.unreached_nodes);
}
