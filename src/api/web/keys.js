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

const CONFIRMED_KEYS_PATH = "/v1/admin/confirmed_keys";
const KEYS_PATH = "/v1/admin/keys";
const NEXT_KEY_PATH = "/v1/admin/next_key";
const PEOPLE_PATH = "/v1/admin/people";
const ROLE_NAMES = { user: "Staff", admin: "Administrator", metrics: "Metrics" };

let ownPersonId;
let hasUnseenNotices = false; // The last change ended while another view was shown.

/** `personId` is that of the signed-in person. */
export function showKeys(client, personId) {
  ownPersonId = personId;
  getElement("create-key").onsubmit = (event) => {
    event.preventDefault();
    applyChange(client, () => createKey(client));
  };
  applyChange(client, () => (hasUnseenNotices ? [...getElement("key-notices").children] : []));
}

/** Runs `change`, shows the notices that it returns, and lists the keys again. */
async function applyChange(client, change) {
  const notices = getElement("key-notices");
  const view = getElement("keys-view");
  // A second change could overtake this one, and revoke the key that it shows.
  if (view.inert) return;
  view.inert = true;
  try {
    notices.replaceChildren(...(await change()));
  } catch (error) {
    notices.append(createNotice("error", error.message));
  }
  view.inert = false;
  hasUnseenNotices = view.hidden;
  try {
    const people = await client.requestJson("GET", PEOPLE_PATH);
    const rows = people.data.map((person) => {
      const createAction = (label, action) =>
        createButton(label, () => applyChange(client, () => action(client, person)));
      return createRow([
        person.name,
        ROLE_NAMES[person.role],
        person.group ?? "",
        describeKey(person),
        person.is_disabled ? createAction("Confirm", confirmKey) : "",
        createAction("New key", rotateKey),
        person.id === ownPersonId && person.first_readable_rotation === 0
          ? ""
          : createAction("New key with records", (...values) => rotateKey(...values, true)),
        person.key_id ? createAction("Revoke", revokeKey) : createAction("Purge", purgePerson),
      ]);
    });
    getElement("keys").replaceChildren(createTable(["Name", "Role", "Group", "Key", "", "", ""], rows));
  } catch (error) {
    notices.append(createNotice("error", error.message));
  }
}

function describeKey({ key_id: keyId, directory_username: username }) {
  if (!username) return keyId ?? "Revoked";
  return `Account ${username}${keyId ? "" : " (signed out)"}`;
}

async function createKey(client) {
  const body = { name: getElement("key-name").value, admin: getElement("key-admin").checked };
  const key = await client.sendChange("POST", KEYS_PATH, body);
  getElement("create-key").reset();
  return createKeyNotices(key);
}

// With `expected_rotation_count`, an abandoned request cannot undo a later rotation or revocation.
function sendRotation(client, person, fields, onReply) {
  const body = { expected_rotation_count: person.rotation_count, ...fields };
  return client.sendChange("POST", `${KEYS_PATH}/${person.id}/rotate`, body, onReply);
}

async function rotateKey(client, person, handsOverRecords = false) {
  const fields = { hand_over_records: handsOverRecords };
  const unlinkQuestion = `A key replaces the office account of ${person.name}, which then opens none of their conversations. Continue?`;
  if (person.directory_username && !confirm(unlinkQuestion)) return [];
  if (person.id === ownPersonId) return rotateOwnKey(client, person, fields);
  const effect = handsOverRecords
    ? "The new key opens their conversations. They are told so when they sign in."
    : "The new key opens none of their earlier conversations, which stay stored.";
  if (!confirm(`Replace the key of ${person.name}? ${effect}`)) return [];
  return createKeyNotices(await sendRotation(client, person, fields));
}

// The person has the new key before the old one stops working, because the reply can be lost.
async function rotateOwnKey(client, person, fields) {
  const key = { ...fields, api_key: (await client.sendChange("POST", NEXT_KEY_PATH, {})).api_key };
  if (prompt("Copy your new key. It replaces your present one.", key.api_key) === null) return [];
  client.replacementKey = key.api_key;
  try {
    return createKeyNotices(await sendRotation(client, person, key, () => client.adoptReplacementKey()));
  } catch (error) {
    const notice = createKeyNotice("If your present key stops working, use this one: ", key);
    return [createNotice("error", error.message), notice];
  }
}

const createKeyNotices = (key) => [createKeyNotice(`The key for ${key.name} is shown only now: `, key)];

export function createKeyNotice(text, key) {
  const code = createElement("code", {}, key.api_key);
  const copyButton = createCopyButton(() => key.api_key);
  return createNotice("info", text, code, copyButton);
}

async function confirmKey(client, person) {
  if (!confirm(`The key of ${person.name} is from a backup. Enable it?`)) return [];
  const reply = await client.sendChange("POST", CONFIRMED_KEYS_PATH, { ids: [person.key_id] });
  return createUnreachedNotices(reply.unreached_nodes);
}

function revokeKey(client, person) {
  const question = person.directory_username
    ? `End all sessions and keys of ${person.name}? They can sign in again while the directory allows it.`
    : `Revoke the key of ${person.name}? Their conversations stay stored.`;
  return deleteIfConfirmed(client, question, `${KEYS_PATH}/${person.key_id}`);
}

function purgePerson(client, person) {
  const question = `Delete ${person.name} and all their conversations? This cannot be undone.`;
  return deleteIfConfirmed(client, question, `${PEOPLE_PATH}/${person.id}`);
}

async function deleteIfConfirmed(client, question, path) {
  if (!confirm(question)) return [];
  const reply = await client.sendChange("DELETE", path);
  return createUnreachedNotices(reply.unreached_nodes);
}
