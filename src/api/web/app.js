// Sign-in, and the view that the URL's fragment selects.

import { ClusterClient } from "./client.js";
import { Conversation } from "./conversation.js";
import { runDashboard } from "./dashboard.js";
import { createNotice, createUnreachedNotices, getElement } from "./dom.js";
import { warnIfFailoverIsBlocked } from "./failover_notice.js";
import { HistoryList, deleteRecords, listRecords } from "./history.js";
import { showKeys } from "./keys.js";
import { showProgramRecords } from "./program_records.js";

const KEY_STORAGE_NAME = "seqsplit_api_key";
const SIGN_OUT_REASON_STORAGE_NAME = "seqsplit_sign_out_reason";

let client = null;
let isAdmin = false;
let conversation = null;
let historyList = null;
let storedConversations = [];
let viewController = new AbortController();

function forgetKey() {
  sessionStorage.removeItem(KEY_STORAGE_NAME);
  localStorage.removeItem(KEY_STORAGE_NAME);
}

// The reload removes every document and answer from the page.
function signOut() {
  forgetKey();
  conversation?.close();
  viewController.abort();
  getElement("app").remove();
  history.replaceState(null, "", location.pathname);
  location.reload();
}

async function signIn(apiKey, storage) {
  try {
    if (!/^[!-~]+$/.test(apiKey)) throw new Error("A key has no spaces or accented letters.");
    client = new ClusterClient(apiKey, forgetKey);
    const person = await client.requestJson("GET", "/v1/me");
    const { nodes } = await client.readCluster();
    await client.readModel();
    warnIfFailoverIsBlocked(client, nodes);
    client.onUnauthenticated = ({ message }) => {
      sessionStorage.setItem(SIGN_OUT_REASON_STORAGE_NAME, message);
      signOut();
    };
    storage.setItem(KEY_STORAGE_NAME, apiKey);
    isAdmin = person.admin;
    getElement("account-name").textContent = person.name;
  } catch (error) {
    getElement("sign-in").hidden = false;
    getElement("sign-in-notices").replaceChildren(createNotice("error", error.message));
    return;
  }
  getElement("sign-in").remove();
  getElement("admin-links").hidden = !isAdmin;
  getElement("app").hidden = false;
  historyList = new HistoryList(client, confirmDeletion);
  window.onhashchange = showView;
  await showView();
}

function openNewConversation() {
  conversation?.close();
  conversation = new Conversation(getElement("chat-view"), client, ({ id }) => {
    if (!getElement("chat-view").hidden) history.replaceState(null, "", `#conversation/${id}`);
    refreshHistory();
  });
}

function showNewConversation() {
  history.pushState(null, "", location.pathname);
  return showView();
}

async function showView() {
  const [name, id] = location.hash.slice(1).split("/");
  const views = isAdmin ? ["records", "dashboard", "keys"] : ["records"];
  const view = views.includes(name) ? name : "chat";
  for (const other of ["chat", "records", "dashboard", "keys"]) {
    getElement(`${other}-view`).hidden = other !== view;
  }
  for (const link of getElement("view-links").querySelectorAll("a")) {
    link.classList.toggle("current", link.hash === `#${view}`);
  }
  viewController.abort();
  const { signal } = (viewController = new AbortController());
  if (view === "dashboard") runDashboard(client, signal);
  if (view === "keys") showKeys(client);
  if (view === "records") showProgramRecords(client);
  const opensConversation = view === "chat" && (!id || id !== conversation?.id);
  if (opensConversation || !conversation) openNewConversation();
  // No question can be asked until the stored documents are loaded.
  if (opensConversation) conversation.input.disabled = Boolean(id);
  conversation.input.focus();
  const isListed = await refreshHistory();
  if (!opensConversation || !id || signal.aborted) return;
  const stored = storedConversations.find((candidate) => candidate.id === id);
  if (stored) conversation.restore(stored);
  else if (isListed) conversation.showNotices(createNotice("info", "That conversation is gone."));
}

/** Returns whether the list is current. */
async function refreshHistory() {
  try {
    const { conversations, programRecords } = await listRecords(client);
    storedConversations = conversations;
    getElement("records-link").hidden = programRecords.length === 0;
  } catch (error) {
    conversation.showNotices(createNotice("error", error.message));
    return false;
  }
  historyList.showConversations(storedConversations);
  const stored = storedConversations.find(({ id }) => id === conversation.id);
  if (stored) conversation.showRecordDetails(stored.lastRecord);
  return true;
}

async function confirmDeletion(id, title) {
  if (!confirm(`Delete “${title}” and its documents from every machine?`)) return;
  if (id === conversation.id) showNewConversation();
  try {
    const { conversations } = await listRecords(client);
    const records = conversations.find((stored) => stored.id === id)?.records ?? [];
    conversation.showNotices(...createUnreachedNotices(await deleteRecords(client, records)));
  } catch (error) {
    alert(`The conversation was not deleted. ${error.message}`);
  }
  await refreshHistory();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const storage = getElement("remember-key").checked ? localStorage : sessionStorage;
  signIn(getElement("api-key").value.trim(), storage);
};
getElement("sign-out").onclick = signOut;
getElement("new-conversation").onclick = showNewConversation;

// A file dropped anywhere is attached. The browser would otherwise leave the page to open it.
for (const type of ["dragover", "dragleave", "drop"]) {
  document.addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    document.body.classList.toggle("dragging", type === "dragover");
    if (type !== "drop" || !conversation) return;
    if (getElement("chat-view").hidden) showNewConversation();
    for (const file of event.dataTransfer.files) conversation.attachments.attachFile(file);
    conversation.input.focus();
  });
}

const signOutReason = sessionStorage.getItem(SIGN_OUT_REASON_STORAGE_NAME);
sessionStorage.removeItem(SIGN_OUT_REASON_STORAGE_NAME);
if (signOutReason) getElement("sign-in-notices").append(createNotice("error", signOutReason));

const keyStorage = [sessionStorage, localStorage].find((store) => store.getItem(KEY_STORAGE_NAME));
if (keyStorage) signIn(keyStorage.getItem(KEY_STORAGE_NAME), keyStorage);
else getElement("sign-in").hidden = false;
