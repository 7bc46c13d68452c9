// The library's routes, and the URL fragments of the page's views of a matter.

import { waitForDelay } from "./client.js";

const MAX_LIST_LIMIT = 10000;

export const formatMatterPath = (matterId, ...parts) =>
  ["/v1/vector_stores", ...[matterId, ...parts].map(encodeURIComponent)].join("/");

export const formatFilePath = (fileId, suffix) => `/v1/files/${encodeURIComponent(fileId)}/${suffix}`;

export const formatMatterHash = (matterId, ...parts) => ["#matter", matterId, ...parts].join("/");

/** OpenAI's API allows a matter without a name. */
export const getMatterName = (matter) => matter.name || "Unnamed matter";

/** Returns the name of a matter's file or of a search hit's, with the directories that it came from. */
export function getFilePath({ filename, attributes: { path } }) {
  return typeof path === "string" && path.endsWith(`/${filename}`) ? path : filename;
}

/** Returns all `items` of the list at `path`. `isComplete` is false if absent nodes can have more. */
export async function listItems(client, path, signal) {
  const items = [];
  let isComplete = true;
  for (let page = { has_more: true, last_id: "" }; page.has_more; items.push(...page.data)) {
    page = await client.requestJson("GET", `${path}?limit=${MAX_LIST_LIMIT}&after=${page.last_id}`, undefined, signal);
    isComplete &&= page.is_complete !== false;
  }
  return { items, isComplete };
}

export async function readMatter(client, matterId, signal) {
  try {
    return await client.requestJson("GET", formatMatterPath(matterId), undefined, signal);
  } catch (error) {
    if (error.code !== "not_found") throw error;
    throw new Error("This matter was deleted, or you are not a member. One of its editors can add you.", { cause: error });
  }
}

const { compare: compareNames } = new Intl.Collator(undefined, { numeric: true });

export const sortByName = (items, getName = ({ name }) => name) =>
  items.toSorted((left, right) => compareNames(getName(left), getName(right)));

/** Returns {id, name} of everybody who can be a member. */
export const listPeople = async (client, signal) => sortByName((await listItems(client, "/v1/people", signal)).items);

/** A repeated request, or a colleague's, can have deleted the file already. */
export async function deleteFile(client, matterId, fileId) {
  try {
    await client.requestJson("DELETE", formatMatterPath(matterId, "files", fileId));
  } catch (error) {
    if (error.isBusy) {
      await waitForDelay(error.retryAfterMs);
      await deleteFile(client, matterId, fileId);
    } else if (error.code === "not_found") {
      await readMatter(client, matterId); // A former member gets the same error.
    } else {
      throw error;
    }
  }
}

/** The part of ClusterClient that conversations use. With `matterId`, the records are that matter's. */
export class RecordClient {
  constructor(client, matterId) {
    Object.assign(this, { client, matterId, model: client.model });
  }

  #getHeaders() {
    return this.matterId ? { "Seqsplit-Matter": this.matterId } : {};
  }

  requestJson = (method, path, body, signal) => this.client.requestJson(method, path, body, signal, this.#getHeaders());
  streamPrefill = (options) => this.client.streamPrefill({ ...options, headers: this.#getHeaders() });
  streamResponse = (options) => this.client.streamResponse({ ...options, headers: this.#getHeaders() });
  // These store nothing, so a member who only reads can use them.
  requestBlob = (...request) => this.client.requestBlob(...request);
  convertDocument = (options) => this.client.convertDocument(options);
}
