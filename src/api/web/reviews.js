// The view of reviews: their list, and one review while it runs. The fragment is #reviews[/ID[/MATTER]],
// where the ID "new" opens the editor, with any file IDs after MATTER selected.

import { createButton, createElement, createIncompleteListNotices, createNotice } from "./dom.js";
import { createLink, createRow, createTable, getElement } from "./dom.js";
import { formatDate } from "./format.js";
import { formatMatterHash, getMatterName, listItems, readMatter } from "./matter_api.js";
import { formatReviewHash, formatReviewPath } from "./review_api.js";
import { ReviewEditor } from "./review_editor.js";
import { SectionedAnswer } from "./review_sections.js";
import { ReviewTable } from "./review_table.js";

async function showList(content, client, runAction) {
  const { items, isComplete } = await listItems(client, "/v1/reviews");
  const rows = items.map(({ id, name, matter_id: matterId, matter_name: matterName, updated_unix_ms: time }) => {
    const deleteReview = async () => {
      if (!confirm(`Delete “${name}”, with its answers and attached text, from every machine?`)) return;
      await client.requestInMatter(matterId, "DELETE", formatReviewPath(id));
      await showList(content, client, runAction);
    };
    const link = createElement("a", { href: formatReviewHash({ id, matterId }) }, name);
    const button = createButton("Delete", () => runAction(deleteReview), "link delete-review");
    return createRow([link, matterName ?? "Private", formatDate(time), button]);
  });
  const list = rows.length
    ? createTable(["Name", "Matter", "Changed", ""], rows)
    : createElement("p", { className: "empty muted" }, "No review yet.");
  content.replaceChildren(
    createElement("h1", {}, "Reviews"),
    createElement("p", { className: "muted" }, "Ask many contracts the same questions. Each answer shows its clause."),
    createElement("p", {}, createButton("New table", () => (location.hash = "#reviews/new"), "primary new-table")),
    ...createIncompleteListNotices(isComplete, "This list may lack reviews."),
    createElement("div", { className: "card review-list" }, list),
  );
}

async function showReview(content, client, runAction, { id, matterId }, viewSignal) {
  const path = formatReviewPath(id);
  const review = await client.requestInMatter(matterId, "GET", path);
  const matter = matterId && (await readMatter(client, matterId));
  const canEdit = matter?.role !== "read";
  const status = createElement("span", { className: "review-status muted", role: "status" });
  const progress = createElement("progress");
  const toolbar = createElement("div", { className: "review-toolbar" }, progress, status);
  const options = { client, review, matterId, canEdit, toolbar, runAction };
  const view = review.columns ? new ReviewTable(options) : new SectionedAnswer(options);
  let runController = null;

  const showProgress = () => {
    const { value, max, text } = view.getProgress();
    Object.assign(progress, { value, max, hidden: value === max });
    status.textContent = text;
    runButton.textContent = runController ? "Stop" : "Continue";
    runButton.hidden = value === max || !canEdit;
  };
  const showResult = (result) => {
    view.showResult(result);
    showProgress();
  };
  const toggleRun = async () => {
    if (runController) return runController.abort();
    const signal = AbortSignal.any([viewSignal, (runController = new AbortController()).signal]);
    showProgress();
    try {
      await client.streamReview({ path: `${path}/run`, matterId, signal, onResult: showResult });
    } finally {
      runController = null;
      showProgress();
    }
  };
  const runButton = createButton("", () => runAction(toggleRun), "toggle-run");
  status.after(runButton);
  const editTable = async () => {
    runController?.abort();
    const currentReview = await client.requestInMatter(matterId, "GET", path);
    const onClose = () => showReview(content, client, runAction, { id, matterId }, viewSignal);
    return new ReviewEditor({ client, runAction, review: currentReview, matterId, onClose }).showIn(content);
  };
  if (review.columns && canEdit) toolbar.append(createButton("Edit", () => runAction(editTable), "edit-table"));
  const audience = matter ? `Members of ${matter.name} see this review.` : "Only you see this review.";
  content.replaceChildren(
    matter ? createLink(`‹ ${getMatterName(matter)}`, formatMatterHash(matterId, "reviews"), "matter-link small") : "",
    createElement("h1", {}, review.name),
    createElement("p", { className: "muted" }, `${audience} It runs while it is open, and is kept until it is deleted.`),
    toolbar,
    view.element,
  );
  review.results.forEach((result) => view.showResult(result));
  showProgress();
  if (review.status !== "completed" && canEdit) await toggleRun();
}

export function showReviews(client, id, matterId, signal) {
  const notices = createElement("div", { className: "review-notices", role: "alert" });
  const content = createElement("div", { className: "review-content" });
  getElement("reviews-view").replaceChildren(notices, content);
  const runAction = async (action) => {
    notices.replaceChildren();
    try {
      await action();
    } catch (error) {
      if (error.name !== "AbortError") notices.replaceChildren(createNotice("error", error.message));
    }
  };
  return runAction(() => {
    if (!id) return showList(content, client, runAction);
    if (id !== "new") return showReview(content, client, runAction, { id, matterId }, signal);
    const onClose = (hash = "#reviews") => (location.hash = hash);
    const fileIds = location.hash.split("/").slice(3);
    return new ReviewEditor({ client, runAction, matterId, fileIds, onClose }).showIn(content);
  });
}
