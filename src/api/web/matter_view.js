// One matter: its heading, and the tab that the URL's fragment selects.

import { createElement, createIncompleteListNotices, createLink, createNotice, createNoticeArea } from "./dom.js";
import { createRow, createTable, createTextInput, createUnreachedNotices, reportFailure } from "./dom.js";
import { formatDate } from "./format.js";
import { HistoryList, confirmConversationDeletion, deleteConversation, listRecords } from "./history.js";
import { RecordClient, formatMatterHash, formatMatterPath, getMatterName, listItems, listPeople, readMatter } from "./matter_api.js";
import { createFilesTab } from "./matter_files.js";
import { createMembersTab } from "./matter_members.js";
import { createSearchPanel } from "./matter_search.js";
import { createSettingsTab } from "./matter_settings.js";
import { formatReviewHash } from "./review_api.js";

function createSearchTab({ client, matter }) {
  return [createSearchPanel(client, formatMatterPath(matter.id, "search"), "Search the text of this matter's files", [])];
}

async function createConversationsTab({ client, matter, notices, signal }) {
  const recordClient = new RecordClient(client, matter.id);
  const elements = {
    searchInput: createTextInput("Search these conversations", { type: "search" }),
    searchStatus: createElement("span", { className: "muted small", role: "status" }),
    list: createElement("ul", { className: "conversation-list card", ariaLabel: "The matter's conversations" }),
  };
  const toolbar = createElement("div", { className: "toolbar" }, elements.searchInput, elements.searchStatus);
  const listNotices = createNoticeArea();
  const refreshList = async () => {
    const listing = await listRecords(recordClient);
    const isEmpty = listing.conversations.length === 0;
    listNotices.replaceChildren(...createIncompleteListNotices(listing.isComplete, "This list may lack conversations."));
    if (isEmpty) listNotices.append(createElement("p", { className: "muted" }, "No conversation is shared here yet."));
    toolbar.hidden = elements.list.hidden = isEmpty;
    historyList.showConversations(listing);
  };
  const confirmDeletion = (id, title) =>
    reportFailure(notices, async () => {
      if (!confirmConversationDeletion(title)) return;
      notices.append(...createUnreachedNotices(await deleteConversation(recordClient, id)));
      await refreshList();
    });
  const historyList = new HistoryList(recordClient, matter.role === "edit" ? confirmDeletion : null, elements);
  historyList.authorNames = new Map((await listPeople(client, signal)).map(({ id, name }) => [id, name]));
  await refreshList();
  return [toolbar, listNotices, elements.list];
}

async function createReviewsTab({ client, matter: { id: matterId }, signal }) {
  const { items, isComplete } = await listItems(client, "/v1/reviews", signal);
  const rows = items
    .filter((review) => review.matter_id === matterId)
    .map(({ id, name, updated_unix_ms: time }) => createRow([createLink(name, formatReviewHash({ id, matterId })), formatDate(time)]));
  const link = createLink("New table", formatReviewHash({ id: "new", matterId }), "button primary");
  return [
    createElement("div", { className: "toolbar muted" }, link, "Ask each of the matter's files the same questions."),
    ...createIncompleteListNotices(isComplete, "This list may lack reviews."),
    createElement("div", { className: "matter-reviews card", hidden: rows.length === 0 }, createTable(["Review", "Changed"], rows)),
  ];
}

// Each function receives {client, account, matter, notices, signal, reloadView}, and returns elements.
const TABS = new Map([
  ["files", ["Files", createFilesTab]],
  ["search", ["Search", createSearchTab]],
  ["conversations", ["Conversations", createConversationsTab]],
  ["reviews", ["Reviews", createReviewsTab]],
  ["members", ["Members", createMembersTab]],
  ["settings", ["Settings", createSettingsTab]],
]);

function createHeading(matter, tabName) {
  const details = [
    matter.description,
    matter.role === "read" && "You can read this matter, but not change it.",
    matter.expires_at && `Deleted after ${formatDate(1000 * matter.expires_at)}, unless it is used again.`,
  ];
  const links = [...TABS]
    .filter(([name]) => name !== "settings" || matter.role === "edit")
    .map(([name, [label]]) => createLink(label, formatMatterHash(matter.id, name), name === tabName ? "current" : ""));
  return [
    createLink("‹ Matters", "#matters", "small"),
    createElement(
      "header",
      {},
      createElement("h1", {}, getMatterName(matter)),
      createLink("Ask about this matter", formatMatterHash(matter.id, "ask"), "button primary ask-matter"),
    ),
    ...details.filter(Boolean).map((text) => createElement("div", { className: "muted matter-detail" }, text)),
    ...matter.reassignments.map(({ unix_ms: time, admin_name: adminName, person_name: personName }) =>
      createNotice("info small", `On ${formatDate(time)}, the administrator ${adminName} made ${personName} an editor.`),
    ),
    createElement("nav", { className: "matter-tabs", ariaLabel: "Parts of the matter" }, ...links),
  ];
}

export async function showMatter(root, client, account, signal) {
  const [, matterId, requestedTab] = location.hash.split("/");
  const notices = createNoticeArea();
  const reloadView = () => signal.aborted || showMatter(root, client, account, signal);
  let heading = [createLink("‹ Matters", "#matters", "small")];
  let content = [];
  // This matter's previous tab stays until the new one has arrived, but accepts no input.
  if (root.querySelector(".ask-matter")?.hash !== formatMatterHash(matterId, "ask")) root.replaceChildren();
  for (const element of root.children) element.inert = true;
  await reportFailure(notices, async () => {
    const matter = await readMatter(client, matterId, signal);
    const isAllowed = TABS.has(requestedTab) && (requestedTab !== "settings" || matter.role === "edit");
    const tabName = isAllowed ? requestedTab : "files";
    heading = createHeading(matter, tabName);
    const [, createTab] = TABS.get(tabName);
    content = await createTab({ client, account, matter, notices, signal, reloadView });
  });
  if (signal.aborted) return;
  root.replaceChildren(...heading, notices, ...content);
  root.querySelector(".search-form input")?.focus();
}
