// Sign-in, and the view that the URL's fragment selects.

import { showAuditLog } from "./audit_log.js";
import { ClusterClient } from "./client.js";
import { showComparison } from "./comparison_view.js";
import { Conversation } from "./conversation.js";
import { endSession, showCredentials } from "./credentials.js";
import { runDashboard } from "./dashboard.js";
import { createIncompleteListNotices, createNotice, createUnreachedNotices, getElement } from "./dom.js";
import { offerOpenerDraft, warnIfFailoverIsBlocked } from "./failover_notice.js";
import { showHandoverNotice } from "./handover_notice.js";
import { HistoryList, confirmConversationDeletion, deleteConversation, formatConversationHash, listRecords } from "./history.js";
import { showKeys } from "./keys.js";
import { formatMatterHash, readMatter } from "./matter_api.js";
import { showMatterList } from "./matter_list.js";
import { showMatter } from "./matter_view.js";
import { showProgramRecords } from "./program_records.js";
import { prepareSignInForm, showSignInForm } from "./sign_in_form.js";
import { hasUnfinishedUploads } from "./upload_queue.js";
import { findOpenEditor } from "./review_editor.js";
import { showReviews } from "./reviews.js";

const KEY_STORAGE_NAME = "seqsplit_api_key";
const SIGN_OUT_REASON_STORAGE_NAME = "seqsplit_sign_out_reason";
const INCOMPLETE_LIST_REFRESH_DELAY_MS = 5000;
// A new conversation's URL has its sharing choice, so that a reload, Back and another node's page keep it.
const SHARED_ASK_NAME = "ask";
const PRIVATE_ASK_NAME = "ask-privately";
const ASK_NAMES = [SHARED_ASK_NAME, PRIVATE_ASK_NAME];

let client = null;
let account = null; // The body of GET /v1/me.
let conversation = null;
let newConversationUrl; // That of `conversation` until its first turn is stored.
let historyList = null;
let refreshTimer;
let viewController = new AbortController();

// Another tab can have stored the replacement of this tab's key.
function forgetKey() {
  for (const storage of [sessionStorage, localStorage]) {
    if (storage.getItem(KEY_STORAGE_NAME) === client.apiKey) storage.removeItem(KEY_STORAGE_NAME);
  }
}

function confirmLeaving() {
  const question = "Your last question or file is not saved yet. Discard it?";
  return !conversation?.hasUnstoredInput() || confirm(question);
}

function confirmLeavingEditor() {
  return !findOpenEditor()?.hasUnstoredInput() || confirm("This table's questions and files are not saved yet. Discard them?");
}

// The reload removes every document and answer from the page.
function signOut() {
  window.onbeforeunload = null;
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
    client = new ClusterClient(apiKey, forgetKey, (newKey) => storage.setItem(KEY_STORAGE_NAME, newKey));
    const person = await client.requestJson("GET", "/v1/me");
    const { nodes } = await client.readCluster();
    await client.readModel();
    warnIfFailoverIsBlocked(client, nodes);
    client.onUnauthenticated = ({ message }) => {
      sessionStorage.setItem(SIGN_OUT_REASON_STORAGE_NAME, message);
      signOut();
    };
    storage.setItem(KEY_STORAGE_NAME, apiKey);
    account = person;
    getElement("account-name").textContent = person.name;
  } catch (error) {
    showSignInForm();
    getElement("sign-in-notices").replaceChildren(createNotice("error", error.message));
    return;
  }
  getElement("sign-in").remove();
  getElement("admin-links").hidden = !account.admin;
  getElement("credentials-link").hidden = !account.directory_username;
  getElement("app").hidden = false;
  showHandoverNotice(account);
  historyList = new HistoryList(client, confirmDeletion, {
    list: getElement("conversations"),
    searchInput: getElement("search"),
    searchStatus: getElement("search-status"),
  });
  getElement("new-conversation").onclick = showNewConversation;
  window.onhashchange = showView;
  // A link to the current fragment fires no event, but its conversation can have failed to open.
  document.onclick = ({ target }) => {
    if (target.closest("#conversations a")?.hash === location.hash && !conversation?.lastRecordId) showView();
  };
  window.onbeforeunload = (event) => {
    if (conversation?.hasUnstoredInput() || findOpenEditor()?.hasUnstoredInput() || hasUnfinishedUploads()) event.preventDefault();
  };
  await showView();
}

function setConversationUrl() {
  const { id, lastRecordId } = conversation;
  const url = lastRecordId ? formatConversationHash(id, lastRecordId, conversation.client.matterId) : newConversationUrl;
  history.replaceState(null, "", url);
}

function openNewConversation() {
  conversation?.close();
  newConversationUrl = location.pathname;
  conversation = new Conversation(getElement("chat-view"), client, () => {
    if (!getElement("chat-view").hidden) setConversationUrl();
    refreshHistory();
  });
}

function startMatterConversation(matterId, fileIds, isInitiallyShared) {
  const formatHash = (isShared) => formatMatterHash(matterId, isShared ? SHARED_ASK_NAME : PRIVATE_ASK_NAME, ...fileIds);
  newConversationUrl = formatHash(isInitiallyShared);
  conversation.startInMatter(matterId, fileIds, isInitiallyShared, (isShared) => {
    newConversationUrl = formatHash(isShared);
    if (!getElement("chat-view").hidden) setConversationUrl();
  });
}

function showNewConversation() {
  history.pushState(null, "", location.pathname);
  return showView();
}

/** The prefix "#matter/ID/" selects that matter's conversation, before one of ASK_NAMES or "conversation". */
function parseHash() {
  const parts = location.hash.slice(1).split("/");
  if (parts[0] !== "matter") return { parts };
  return { matterId: parts[1], parts: [...ASK_NAMES, "conversation"].includes(parts[2]) ? parts.slice(2) : ["matters"] };
}

async function showView() {
  if (!confirmLeavingEditor()) return history.replaceState(null, "", findOpenEditor().url);
  const { matterId, parts } = parseHash();
  const [name, id, recordId, mode] = parts;
  const views = account.admin ? ["records", "dashboard", "audit", "keys"] : ["records"];
  if (account.directory_username) views.push("credentials");
  views.push("reviews");
  views.push("matters", "compare");
  const view = views.includes(name) ? name : "chat";
  const isOpen = recordId && recordId === conversation?.lastRecordId;
  let opensConversation = view === "chat" && !isOpen;
  if (opensConversation && !confirmLeaving()) {
    opensConversation = false;
    setConversationUrl();
  }
  for (const other of ["chat", ...views]) {
    getElement(`${other}-view`).hidden = other !== view;
  }
  for (const link of getElement("sidebar").querySelectorAll(".view-links a")) {
    link.classList.toggle("current", link.hash === `#${matterId ? "matters" : view}`);
  }
  viewController.abort();
  const { signal } = (viewController = new AbortController());
  if (view === "compare") showComparison(getElement("compare-view"), client, signal);
  if (view === "dashboard") runDashboard(client, signal);
  if (view === "audit") showAuditLog(client, signal);
  if (view === "keys") showKeys(client, account.person_id);
  if (view === "credentials") showCredentials(client, account);
  if (view === "matters") (matterId ? showMatter : showMatterList)(getElement("matters-view"), client, account, signal);
  if (view === "reviews") showReviews(client, id, /* matterId */ recordId, signal);
  if (view === "records") showProgramRecords(client);
  if (opensConversation || !conversation) openNewConversation();
  // No question can be asked until the stored documents are loaded.
  if (opensConversation) conversation.input.disabled = Boolean(id || matterId);
  conversation.input.focus();
  if (opensConversation && ASK_NAMES.includes(name)) startMatterConversation(matterId, parts.slice(1), name === SHARED_ASK_NAME);
  if (opensConversation && name === "conversation") conversation.client.matterId = matterId;
  const ownListing = await refreshHistory();
  if (!opensConversation || !id || ASK_NAMES.includes(name) || signal.aborted || !ownListing) return;
  const listing = matterId ? await listMatterRecords(matterId, signal) : ownListing;
  if (signal.aborted || !listing) return;
  const versions = listing.conversations.find((candidate) => candidate.id === id);
  if (!versions) {
    const [notice] = createIncompleteListNotices(listing.isComplete, "That conversation is not listed.");
    return conversation.showNotices(notice ?? createNotice("info", "That conversation is gone."));
  }
  const notices = createIncompleteListNotices(listing.isComplete, "Later answers may be missing here.");
  if (versions.lastRecords.length > 1) {
    const text = "This conversation was continued in more than one way. The list has each version.";
    notices.push(createNotice("info", text));
  }
  const record = (mode === "exact" && versions.findRecord(recordId)) || versions.findLastRecord(recordId);
  conversation.restore(versions, record, notices);
  showHistory(ownListing);
}

/** Returns the result of listRecords for the shared `conversation`, or nothing after a failure. */
async function listMatterRecords(matterId, signal) {
  try {
    await readMatter(client, matterId, signal);
    return await listRecords(conversation.client);
  } catch (error) {
    if (!signal.aborted) conversation.showError(error);
    return undefined;
  }
}

function showHistory(listing) {
  const { id, lastRecordId } = conversation;
  historyList.showConversations(listing, getElement("chat-view").hidden ? null : lastRecordId);
  const record = listing.conversations.find((stored) => stored.id === id)?.findRecord(lastRecordId);
  if (record) conversation.showRecordDetails(record);
}

/** Returns the result of listRecords, or nothing after a failure. */
async function refreshHistory() {
  let listing;
  try {
    listing = await listRecords(client);
  } catch (error) {
    conversation.showError(error);
    return undefined;
  }
  getElement("records-link").hidden = listing.programRecords.length === 0;
  const notices = createIncompleteListNotices(listing.isComplete, "This list may lack conversations.");
  getElement("history-notices").replaceChildren(...notices);
  clearTimeout(refreshTimer);
  if (!listing.isComplete) refreshTimer = setTimeout(refreshHistory, INCOMPLETE_LIST_REFRESH_DELAY_MS);
  showHistory(listing);
  return listing;
}

async function confirmDeletion(id, title) {
  if (!confirmConversationDeletion(title)) return;
  if (id === conversation.id) {
    openNewConversation();
    if (!findOpenEditor()) showNewConversation();
  }
  try {
    conversation.showNotices(...createUnreachedNotices(await deleteConversation(client, id)));
  } catch (error) {
    alert(`The conversation was not deleted. ${error.message}`);
  }
  await refreshHistory();
}

getElement("sign-out").onclick = async () => {
  if (hasUnfinishedUploads() && !confirm("Some files are not saved in their matter yet. Sign out anyway?")) return;
  if (!confirmLeavingEditor() || !confirmLeaving()) return;
  localStorage.removeItem(KEY_STORAGE_NAME);
  forgetKey();
  getElement("app").hidden = true;
  client.onUnauthenticated = () => {};
  if (!(await endSession(client, account))) {
    const message = "This browser is signed out, but the machines did not confirm the end of its session.";
    sessionStorage.setItem(SIGN_OUT_REASON_STORAGE_NAME, message);
  }
  signOut();
};

function showFileInput() {
  if (getElement("chat-view").hidden || !conversation.find(".attach").checkVisibility()) showNewConversation();
}

/** Makes `conversation` private, or replaces it by a private one. Returns false if the person declines that. */
function openPrivateConversation() {
  conversation.clearSharing();
  if (conversation.client.matterId) showNewConversation();
  return !conversation.client.matterId;
}

offerOpenerDraft(({ question, files, isShared }) => {
  if (files.length > 0 || getElement("chat-view").hidden) showFileInput();
  if (!isShared && !openPrivateConversation()) return false;
  conversation.input.value = [question, conversation.input.value].filter(Boolean).join("\n");
  for (const file of files) conversation.attachments.attachFile(file);
  return true;
});

// A file dropped anywhere is attached. The browser would otherwise leave the page to open it.
for (const type of ["dragover", "dragleave", "drop"]) {
  document.addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    document.body.classList.toggle("dragging", type === "dragover");
    if (type !== "drop" || !conversation) return;
    const uploadZone = document.querySelector("main:not([hidden]) .upload-zone:not([inert])");
    if (uploadZone) return void uploadZone.uploadDroppedFiles(event.dataTransfer);
    const editor = findOpenEditor();
    if (!editor) showFileInput();
    for (const file of event.dataTransfer.files) (editor ?? conversation).attachments.attachFile(file);
    conversation.input.focus();
  });
}

const signOutReason = sessionStorage.getItem(SIGN_OUT_REASON_STORAGE_NAME);
sessionStorage.removeItem(SIGN_OUT_REASON_STORAGE_NAME);
if (signOutReason) getElement("sign-in-notices").append(createNotice("error", signOutReason));

const formPreparation = prepareSignInForm(signIn);
const keyStorage = [sessionStorage, localStorage].find((store) => store.getItem(KEY_STORAGE_NAME));
if (keyStorage) signIn(keyStorage.getItem(KEY_STORAGE_NAME), keyStorage);
else formPreparation.then(showSignInForm);
