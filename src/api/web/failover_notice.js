// The warning that this browser cannot continue on another node, with its remedy.

import { createButton, createElement, createNotice, getElement } from "./dom.js";
import { formatQuantity } from "./format.js";

const DRAFT_REQUEST = "seqsplit-draft-request";

const createLink = (href, text) => createElement("a", { href }, text);

/**
 * The first argument is an ApiError with the code "origin_rejected". `getDraft` returns the unsent
 * {question, files, isShared}, which the other node's page receives. The key stays in this origin.
 */
export function createOriginNotice({ message, nodeUrl }, getDraft) {
  const link = Object.assign(createLink("", "Continue there"), { target: "_blank" });
  // The fragment has the sharing choice, which can change while the notice is shown.
  const updateUrl = () => (link.href = `${nodeUrl}/${location.hash}`);
  updateUrl();
  link.onpointerdown = link.onfocus = updateUrl;
  link.onclick = (event) => {
    event.preventDefault();
    updateUrl();
    const tab = window.open(link.href);
    window.onmessage = ({ source, data }) => {
      if (source === tab && data === DRAFT_REQUEST) tab.postMessage(getDraft(), link.origin);
    };
  };
  return createNotice("error", `${message} `, link);
}

/**
 * Any site can open this page and send a draft, so `addDraft` receives it only after a click. The
 * offer stays until `addDraft` returns true.
 */
export function offerOpenerDraft(addDraft) {
  window.addEventListener("message", ({ source, origin, data }) => {
    const { question, files } = data ?? {};
    const isDraft = typeof question === "string" && Array.isArray(files) && files.every((file) => file instanceof File);
    if (!window.opener || source !== window.opener || !isDraft || (!question && files.length === 0)) return;
    const acceptDraft = () => {
      if (addDraft({ question, files, isShared: data.isShared === true })) notice.remove();
    };
    const text = `The page at ${origin} has an unsent question with ${formatQuantity(files.length, "file")}. `;
    const notice = createNotice("info draft-offer", text, createButton("Add it here", acceptDraft));
    getElement("failover-notices").append(notice);
  });
  window.opener?.postMessage(DRAFT_REQUEST, "*");
}

/** `nodes` is the list in GET /v1/cluster. */
export async function warnIfFailoverIsBlocked(client, nodes) {
  const urls = nodes.map((node) => node.url).filter(Boolean);
  const isAdvertisedOrigin = urls.some((url) => new URL(url).origin === location.origin);
  if (!(await client.isFailoverBlocked())) return;
  let remedy = ["Ask your administrator why this browser cannot reach the others."];
  if (!isAdvertisedOrigin) {
    remedy = ["Use ", createLink(urls[0], urls[0]), " instead."];
  } else if ((await fetch("ca.crt", { method: "HEAD" })).ok) {
    const link = createLink("ca.crt", "the office's certificate");
    remedy = ["Ask your administrator to install ", link, " in this browser."];
  }
  const notice = createNotice("warning", "Answers will stop if this machine fails. ", ...remedy);
  getElement("failover-notices").prepend(notice);
}
