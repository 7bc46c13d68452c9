// The uploads to one matter. They continue while the person uses other views.

import { MAX_FILE_BYTES } from "./attachments.js";
import { createButton, createElement, createLink, createNotice, getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { formatFilePath, formatMatterHash, formatMatterPath, getMatterName } from "./matter_api.js";

// A node converts two uploads at a time, and the browser needs its other connections for the page.
const MAX_ACTIVE_UPLOAD_COUNT = 2;

const queuesByMatterId = new Map();

export const hasUnfinishedUploads = () => [...queuesByMatterId.values()].some((queue) => queue.hasUnsavedFiles());

export function getUploadQueue(client, matter) {
  if (!queuesByMatterId.has(matter.id)) queuesByMatterId.set(matter.id, new UploadQueue(client));
  return Object.assign(queuesByMatterId.get(matter.id), { matter });
}

async function buildForm({ path, getFile }) {
  const form = new FormData();
  // With a path, a repeated upload returns the stored file, so a failover makes no second copy.
  form.set("attributes", JSON.stringify({ path: path.toWellFormed() }));
  try {
    const file = await getFile();
    if (file.size > MAX_FILE_BYTES) throw Object.assign(new Error("The file is larger than 32 MiB."), { isPermanent: true });
    // Within fetch, a read error would look like the failure of a node.
    form.set("file", new Blob([await file.arrayBuffer()]), file.name);
  } catch (error) {
    throw error.isPermanent ? error : new Error("The browser cannot read it. It may have been moved or changed. Add it again.");
  }
  return form;
}

/**
 * A source is {path, getFile, encoding, replacedId}, of which the last two are optional. The event
 * "filechange" has the `detail` {id, file}, where `file` is null after a deletion.
 */
class UploadQueue extends EventTarget {
  #waitingSources = [];
  #activeSources = new Set();
  #failures = []; // {source, notice} of the uploads that can be repeated.
  #counts = { total: 0, saved: 0, unread: 0, warned: 0, refused: 0 };
  #isPaused = false;
  #heading = createElement("div", { className: "toolbar" });
  #summary = createElement("strong", { role: "status" });
  #progress = createElement("progress");
  #activeNames = createElement("div", { className: "muted small" });
  #reports = createElement("div", { className: "upload-reports small" });
  #pauseButton = createButton("Pause", () => this.#pauseUploads(), "link pause");
  #resumeButton = createButton("", () => this.#resumeUploads(), "link resume");
  #closeButton = createButton("", () => this.#clearUploads(), "link close");
  #sidebarLink = createLink("", "", "notice info small");

  constructor(client) {
    super();
    this.client = client;
    this.#heading.append(this.#summary, this.#pauseButton, this.#resumeButton, this.#closeButton);
    const children = [this.#heading, this.#progress, this.#activeNames, this.#reports];
    this.element = createElement("div", { className: "uploads card", hidden: true }, ...children);
  }

  hasUnsavedFiles() {
    return this.#waitingSources.length + this.#activeSources.size + this.#failures.length > 0;
  }

  addSources(sources) {
    this.#waitingSources = this.#waitingSources.concat(sources);
    this.#counts.total += sources.length;
    this.#isPaused = false;
    this.#startUploads();
  }

  #pauseUploads() {
    this.#isPaused = true;
    this.#showProgress();
  }

  #resumeUploads() {
    const failures = this.#failures.splice(0);
    for (const { notice } of failures) notice.remove();
    this.#counts.total -= failures.length;
    this.addSources(failures.map(({ source }) => source));
  }

  #clearUploads() {
    this.#waitingSources = [];
    this.#failures = [];
    for (const name of Object.keys(this.#counts)) this.#counts[name] = 0;
    this.#reports.replaceChildren();
    this.#showProgress();
  }

  #startUploads() {
    while (!this.#isPaused && this.#waitingSources.length > 0 && this.#activeSources.size < MAX_ACTIVE_UPLOAD_COUNT) {
      const source = this.#waitingSources.shift();
      this.#activeSources.add(source);
      this.#uploadFile(source)
        .catch((error) => this.#recordFailure(source, error))
        .finally(() => {
          this.#activeSources.delete(source);
          this.#startUploads();
        });
    }
    this.#showProgress();
  }

  async #uploadFile(source) {
    const form = await buildForm(source);
    // With any named encoding, the node replaces an equal stored file once it has stored the new one.
    const path = formatMatterPath(this.matter.id, "files") + (source.encoding ? `?encoding=${source.encoding}` : "");
    const file = await this.client.requestJson("POST", path, form);
    if (source.replacedId) {
      // The earlier file stays if its path has changed.
      const earlierPath = formatMatterPath(this.matter.id, "files", source.replacedId);
      this.#announceChange(source.replacedId, await this.client.requestJson("GET", earlierPath).catch(() => null));
    }
    this.#announceChange(file.id, file);
    if (file.status === "failed") this.#reportUnreadFile(source, file);
    else await this.#reportWarnings(source, file);
    this.#counts.saved++;
  }

  #announceChange(id, file) {
    this.dispatchEvent(new CustomEvent("filechange", { detail: { id, file } }));
  }

  #reportUnreadFile(source, { id, last_error: { message } }) {
    this.#counts.unread++;
    const notice = this.#addReport("error", source, `Saved, but not read, so no search or answer covers it. ${message}`);
    if (source.encoding || !message.includes("windows-1252")) return;
    const uploadAgain = () => {
      notice.remove();
      for (const name of ["total", "saved", "unread"]) this.#counts[name]--;
      this.addSources([{ ...source, encoding: "windows-1252", replacedId: id }]);
    };
    notice.append(createButton("Read as windows-1252", uploadAgain));
  }

  async #reportWarnings(source, file) {
    const { warnings } = await this.client
      .requestJson("GET", formatFilePath(file.id, "text"))
      .catch(() => ({ warnings: ["Saved, but its warnings could not be loaded. Open the file to see them."] }));
    if (warnings.length === 0) return;
    this.#counts.warned++;
    this.#addReport("warning", source, warnings.join(" "));
  }

  #recordFailure(source, error) {
    const notice = this.#addReport("error", source, `Not saved. ${error.message}`);
    if (error.isPermanent) this.#counts.refused++;
    else this.#failures.push({ source, notice });
    // These would fail every other file too.
    this.#isPaused ||= ["unavailable", "origin_rejected", "not_found", "permission_denied"].includes(error.code);
  }

  #addReport(kind, { path }, text) {
    const notice = createNotice(kind, createElement("strong", {}, path), " ", text);
    this.#reports[kind === "error" ? "prepend" : "append"](notice);
    return notice;
  }

  #showProgress() {
    const { total, saved, unread, warned, refused } = this.#counts;
    const failedCount = refused + this.#failures.length;
    const isActive = this.#activeSources.size > 0;
    const hasWaitingSources = this.#waitingSources.length > 0;
    const problems = Object.entries({ "not saved": failedCount, "not read": unread, "with warnings": warned })
      .filter(([, count]) => count > 0)
      .map(([label, count]) => `${formatCount(count)} ${label}`);
    if (this.#isPaused && hasWaitingSources) problems.push("paused");
    const summary = [`${formatCount(saved)} of ${formatQuantity(total, "file")} saved`, ...problems].join(" · ");
    this.element.hidden = total === 0;
    this.#summary.textContent = summary;
    Object.assign(this.#progress, { hidden: !isActive, value: total && (saved + failedCount) / total });
    this.#activeNames.textContent = isActive ? `Reading ${[...this.#activeSources].map(({ path }) => path).join(", ")}…` : "";
    this.#pauseButton.hidden = this.#isPaused || !hasWaitingSources;
    this.#resumeButton.hidden = this.#failures.length === 0 && !(this.#isPaused && hasWaitingSources);
    this.#resumeButton.textContent = this.#failures.length > 0 ? "Try again" : "Continue";
    Object.assign(this.#closeButton, { hidden: isActive, textContent: this.hasUnsavedFiles() ? "Skip the rest" : "Close" });
    Object.assign(this.#sidebarLink, {
      href: formatMatterHash(this.matter.id),
      hidden: !this.hasUnsavedFiles() && problems.length === 0,
      textContent: `${getMatterName(this.matter)}: ${summary}`,
    });
    if (!this.#sidebarLink.isConnected) getElement("upload-notices").append(this.#sidebarLink);
  }
}
