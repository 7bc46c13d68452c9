// A search of the files' text, and the passages that it finds.

import { isPdfName } from "./document_viewer.js";
import { createButton, createElement, createLink, createNotice, createSubmitButton, createTextInput } from "./dom.js";
import { openFileViewer } from "./file_viewer.js";
import { formatQuantity } from "./format.js";
import { formatMatterHash, getFilePath, getMatterName } from "./matter_api.js";

const MAX_NAME_COUNT = 5;
const MAX_HIT_COUNT = 50;
const MIN_MARKED_WORD_LENGTH = 3;
const UNMARKED_WORDS = ["and", "are", "for", "the"];

/** `hit` is a result of a search or of a file_search call. */
export function openHit(client, hit) {
  const passage = { text: hit.text ?? hit.content[0].text, pageNumber: hit.page ?? 1, byteOffset: hit.begin };
  openFileViewer(client, { id: hit.file_id, name: hit.filename }, passage);
}

// The text of most other formats has no page breaks.
export const describeHit = (hit) => getFilePath(hit) + (hit.page > 1 || isPdfName(hit.filename) ? `, page ${hit.page ?? 1}` : "");

// The odd elements are words, and the even ones what separates them.
const splitWords = (text) => text.split(/([\p{L}\p{N}]+)/u);

function markQueryWords(text, query) {
  const queryWords = splitWords(query.toLowerCase()).filter(
    (word, index) => index % 2 === 1 && word.length >= MIN_MARKED_WORD_LENGTH && !UNMARKED_WORDS.includes(word),
  );
  return splitWords(text).map((word) =>
    queryWords.some((queryWord) => word.toLowerCase().startsWith(queryWord)) ? createElement("mark", {}, word) : word,
  );
}

function createResults(client, reply, query, matters) {
  const items = reply.data.map((hit) => {
    const matter = matters.find(({ id }) => id === hit.vector_store_id);
    return createElement(
      "li",
      { className: "card" },
      createButton(describeHit(hit), () => openHit(client, hit)),
      matter ? createLink(getMatterName(matter), formatMatterHash(matter.id), "muted small") : "",
      createElement("p", {}, ...markQueryWords(hit.content[0].text, query)),
    );
  });
  const quantity = formatQuantity(items.length, "passage");
  const summary = items.length > 0 ? `${quantity}, the closest first. Others can match too.` : "No passage was found.";
  const elements = [createElement("p", { className: "muted small", role: "status" }, summary)];
  if (!reply.is_complete) {
    const count = reply.unindexed_file_count;
    const cause = count > 0 ? `${formatQuantity(count, "file")} cannot be searched yet.` : "Some machines are off, so files may be missing.";
    elements.push(createNotice("warning", `${cause} Search again in a while.`));
  }
  const unreadCount = reply.unsearched_file_count - reply.unindexed_file_count;
  if (unreadCount > 0) {
    const names = reply.unsearched_files.slice(0, Math.min(unreadCount, MAX_NAME_COUNT)).map(({ filename }) => filename);
    const list = names.join(", ") + (unreadCount > names.length ? ", …" : "");
    elements.push(createNotice("warning", `The search does not cover ${formatQuantity(unreadCount, "file")} without text: ${list}`));
  }
  return [...elements, createElement("ul", { className: "hits" }, ...items)];
}

/** `path` is a search route. A hit in one of `matters` has a link to it. */
export function createSearchPanel(client, path, label, matters) {
  const input = createTextInput(label, { type: "search", required: true });
  const results = createElement("div", { className: "search-results" });
  const wordsOnly = createElement("input", { type: "checkbox", onchange: () => input.value && form.requestSubmit() });
  const wordsOnlyLabel = createElement("label", { className: "checkbox small" }, wordsOnly, "Words only, not meaning");
  const form = createElement("form", { className: "search-form toolbar" }, input, wordsOnlyLabel, createSubmitButton("Search"));
  let controller = new AbortController();
  input.oninput = () => {
    if (input.value) return;
    controller.abort();
    results.replaceChildren();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    controller.abort();
    const { signal } = (controller = new AbortController());
    const query = input.value.trim().toWellFormed();
    results.replaceChildren(createElement("p", { className: "muted small" }, "Searching…"));
    try {
      const body = { query, max_num_results: MAX_HIT_COUNT, allow_incomplete: true };
      if (wordsOnly.checked) body.ranking_options = { ranker: "none" };
      results.replaceChildren(...createResults(client, await client.requestJson("POST", path, body, signal), query, matters));
    } catch (error) {
      if (!signal.aborted) results.replaceChildren(createNotice("error", error.message));
    }
  };
  return createElement("div", {}, form, results);
}
