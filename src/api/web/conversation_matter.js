// The matter that a conversation is about: whether its members share the conversation, and whether
// each question searches its files.

import { createCopyLinkButton, createElement, createLink } from "./dom.js";
import { formatMatterHash, getMatterName, readMatter } from "./matter_api.js";

export class ConversationMatter {
  #sharingCheckbox = createElement("input", { type: "checkbox", className: "share" });
  #sharingStatus = createElement("span", { className: "sharing-status muted" });
  #canShare = false;

  /**
   * `client` is the conversation's RecordClient, whose `matterId` is set while it is shared.
   * `settings`, which the records' metadata keeps, is {id, usesSearch}.
   */
  constructor(chat, client, settings) {
    Object.assign(this, { chat, client, settings });
  }

  /** Sets a new conversation's sharing choice. `onChange` receives each later one. */
  initializeSharing(isShared, onChange) {
    this.#sharingCheckbox.checked = isShared;
    this.#sharingCheckbox.onchange = () => {
      this.#applySharing();
      onChange(this.#sharingCheckbox.checked);
    };
  }

  clearSharing() {
    if (!this.#sharingCheckbox.checked || this.#sharingCheckbox.disabled) return;
    this.#sharingCheckbox.checked = false;
    this.#sharingCheckbox.onchange();
  }

  #applySharing() {
    this.client.matterId = this.#canShare && this.#sharingCheckbox.checked ? this.settings.id : undefined;
  }

  /** Shows the matter above the conversation, and an editor's sharing choice if that `isNew`. */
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
    this.#canShare = true;
    this.#applySharing();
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
