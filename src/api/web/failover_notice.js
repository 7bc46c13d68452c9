// The warning that this browser cannot continue on another node, with its remedy.

import { createElement, createNotice, getElement } from "./dom.js";

const createLink = (href, text) => createElement("a", { href }, text);

/** The argument is an ApiError with the code "origin_rejected". */
export function createOriginNotice({ message, nodeUrl }) {
  const link = createLink(`${nodeUrl}/${location.hash}`, "Continue there");
  return createNotice("error", `${message} `, Object.assign(link, { target: "_blank" }));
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
  getElement("failover-notices").replaceChildren(notice);
}
