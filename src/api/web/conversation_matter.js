// The matter that a conversation is about: whether its members share the conversation, and whether
// each question searches its files.

import { createButton, createCopyLinkButton, createElement, createLink, createNotice } from "./dom.js";
import { formatMatterHash, getMatterName, readMatter } from "./matter_api.js";
import { describeHit, openHit } from "./matter_search.js";

export class ConversationMatter {
  #sharingCheckbox = createElement("input", { type: "checkbox", className: "share" });
  #sharingStatus = createElement("span", { className: "sharing-status muted" });

  /**
   * `client` is the conversation's RecordClient, whose `matterId` is set while it is shared.
   * `settings`, which the records' metadata keeps, is {id, usesSearch}.
   */
  constructor(chat, client, settings) {
    Object.assign(this, { chat, client, settings });
  }

  /** Shows the matter above the conversation. An editor's new conversation is shared by default. */
  async showHeading(isNew, signal) {
    const matter = await readMatter(this.client.client, this.settings.id, signal);
    const canEdit = matter.role === "edit";
    const heading = Object.assign(this.chat.querySelector(".matter-heading"), { hidden: false });
    heading.replaceChildren(createLink(`‹ ${getMatterName(matter)}`, formatMatterHash(matter.id)), this.#sharingStatus);
    const { chat } = this;
    chat.classList.add("in-matter");
    chat.classList.toggle("uses-search", this.settings.usesSearch);
    this.isReadOnly = Boolean(this.client.matterId) && !canEdit;
    chat.classList.toggle("read-only", this.isReadOnly);
    if (!isNew || !canEdit) return this.showSharingStatus();
    this.#sharingCheckbox.onchange = () => (this.client.matterId = this.#sharingCheckbox.checked ? matter.id : undefined);
    this.#sharingCheckbox.checked = true;
    this.client.matterId = matter.id;
    const label = createElement("label", { className: "checkbox" }, this.#sharingCheckbox, "Share with the matter's members");
    return this.#sharingStatus.replaceChildren(label);
  }

  /** A request's retries must go to the same owner. */
  lockSharing(isLocked) {
    this.#sharingCheckbox.disabled = isLocked;
  }

  /** Replaces the choice, because a stored conversation cannot change its owner. */
  showSharingStatus() {
    if (!this.client.matterId) return this.#sharingStatus.replaceChildren("Only you see this conversation.");
    const text = `Shared with the matter's members.${this.isReadOnly ? " Only its editors can continue it." : ""} `;
    return this.#sharingStatus.replaceChildren(text, createCopyLinkButton(() => location.hash));
  }

  getRequestFields() {
    const { id, usesSearch } = this.settings;
    return usesSearch ? { tools: [{ type: "file_search", vector_store_ids: [id] }] } : {};
  }
}

/** Returns the results of the file_search call of `response`, or undefined if it has none. */
export const findSearchHits = (response) => response.output?.find(({ type }) => type === "file_search_call")?.results;

/** Returns the notice and the sources of an answer from the search results `hits`. */
export function createHitElements(client, hits) {
  if (hits.length === 0) return [createNotice("warning", "The search found no passage, so this answer is not from the matter's files.")];
  const items = hits.map((hit) => {
    const button = createButton("", () => openHit(client, hit), "source-link");
    button.append(createElement("strong", {}, describeHit(hit)), " ", hit.text.replace(/\s+/g, " "));
    return createElement("li", {}, button);
  });
  const text = "Of the matter's files, the model read only these passages. For a summary or a complete list, select files and click Ask.";
  return [createNotice("info", text), createElement("ul", { className: "sources" }, ...items)];
}
