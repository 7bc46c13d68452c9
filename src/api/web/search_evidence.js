// What supports an answer over a matter: the passages that its search found, and its checked citations.

import { createButton, createElement, createNotice } from "./dom.js";
import { formatQuantity } from "./format.js";
import { describeHit, openHit } from "./matter_search.js";
import { TurnEvidence } from "./turn_evidence.js";

const MAX_NAME_COUNT = 10;

const collapseSpaces = (text) => text.replace(/\s+/g, " ").normalize();

/** Returns the file_search call of `response`, or undefined if it has none. */
export const findSearchCall = (response) => response.output?.find(({ type }) => type === "file_search_call");

/** Returns a warning if `unsearchedCount`, which can be null or undefined, is positive. */
export function createCoverageNotices(unsearchedCount) {
  if (!unsearchedCount) return [];
  const text = `The search did not cover ${formatQuantity(unsearchedCount, "file")} without text. See the matter's files.`;
  return [createNotice("warning", text)];
}

/** Returns a warning that names the searched files of which the model read nothing in the file_search `call`. */
export async function createUnreadNotices(client, { unread_file_count: count, unread_file_ids: ids }) {
  if (!count) return [];
  // A file can have been deleted since.
  const readFile = (id) => client.requestJson("GET", `/v1/files/${encodeURIComponent(id)}`);
  const results = await Promise.allSettled(ids.slice(0, MAX_NAME_COUNT).map(readFile));
  const names = results.flatMap(({ value }) => value?.filename ?? []).sort();
  if (names.length < count) names.push(formatQuantity(count - names.length, names.length > 0 ? "other file" : "file"));
  const advice = ". For an answer about each file, make a review table.";
  return [createNotice("warning", createElement("strong", {}, "Not read: "), names.join("; ") + advice)];
}

/** Returns what can be said of an answer whose search results are gone, or were none. */
export function createSearchNotice(hitCount) {
  if (hitCount > 0) return createNotice("info", "The model read only the passages that a search found.");
  return createNotice("warning", "The search found no passage, so this answer is not from the matter's files.");
}

/** Returns the notice and the sources of an answer from the search results `hits`. */
export function createHitElements(client, hits) {
  if (hits.length === 0) return [createSearchNotice(0)];
  const items = hits.map((hit) => {
    const button = createButton("", () => openHit(client, hit), "source-link");
    button.append(createElement("strong", {}, describeHit(hit)), " ", collapseSpaces(hit.text));
    return createElement("li", {}, button);
  });
  const text = "The model read only these passages. To have whole files read, select them in the matter.";
  return [createNotice("info", text), createElement("ul", { className: "sources" }, ...items)];
}

/** Returns a TurnEvidence whose `citations`, from GET /v1/records/ID/sources, link to `hits`. */
export function createSearchEvidence(client, hits, { citations }) {
  const locateInHits = ({ origin, file, page, text }) => {
    const isOfFile = (hit) => hit.filename === file || hit.attributes?.path === file;
    const isMatch = (hit) => text && isOfFile(hit) && collapseSpaces(hit.text).includes(collapseSpaces(text));
    const matches = hits.filter(isMatch);
    // A short text, such as a number, can be part of another one in a second hit.
    return { origin, file, page, hit: matches.length === 1 ? matches[0] : undefined };
  };
  const locatedCitations = citations.map(({ match, locations, ...citation }) => ({
    ...citation,
    match: match && locateInHits(match),
    locations: locations.map(locateInHits),
  }));
  const viewer = { locatePassage: ({ hit }) => hit, highlightRanges() {}, openOriginal: (_, hit) => openHit(client, hit) };
  return new TurnEvidence({ citations: locatedCitations, data: [] }, viewer);
}
