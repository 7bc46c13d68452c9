// DOM construction. Strings always become text nodes, so no model output or file name is markup.

const app = document.getElementById("app");

/** Signing out detaches #app, and a request that ends before the reload still updates it. */
export const getElement = (id) => document.getElementById(id) ?? app.querySelector(`#${CSS.escape(id)}`);

/** Returns a new element with `properties` assigned and `children` appended. */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createButton(label, onclick, className = "link") {
  return createElement("button", { type: "button", className, onclick }, label);
}

/** `kind` is "error", "warning" or "info". */
export function createNotice(kind, ...children) {
  return createElement("div", { className: `notice ${kind}` }, ...children);
}

/** With `getHtml`, a word processor pastes the text with its formatting. */
export function createCopyButton(getText, getHtml, label = "Copy") {
  const button = createButton(label, async () => {
    try {
      const contents = { "text/plain": getText(), ...(getHtml && { "text/html": getHtml() }) };
      const blobs = Object.entries(contents).map(([type, text]) => [type, new Blob([text], { type })]);
      await navigator.clipboard.write([new ClipboardItem(Object.fromEntries(blobs))]);
      button.textContent = "Copied";
    } catch {
      button.textContent = "The browser refused to copy";
    }
    setTimeout(() => (button.textContent = label), 2000);
  });
  button.classList.add("copy");
  return button;
}

export function createRow(cells, cellTag = "td") {
  return createElement("tr", {}, ...cells.map((cell) => createElement(cellTag, {}, cell)));
}

export function createTable(headings, rows) {
  const head = createElement("thead", {}, createRow(headings, "th"));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows));
}

/** Returns a notice about the nodes that a deletion or revocation has not reached, if any. */
export function createUnreachedNotices(nodeIds) {
  if (nodeIds.length === 0) return [];
  const names = [...new Set(nodeIds)].join(", ");
  return [createNotice("info", `Done. These machines follow when they reconnect: ${names}.`)];
}

/** Returns a notice if `isComplete`, a result of listRecords, is false. */
export function createIncompleteListNotices(isComplete, consequence) {
  return isComplete ? [] : [createNotice("warning", `Some machines are off. ${consequence}`)];
}

/** Makes Enter submit the form of `textarea`. Shift+Enter still inserts a line break. */
export function submitOnEnter(textarea) {
  textarea.onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    textarea.form.requestSubmit();
  };
}

export const createLink = (label, href, className = "") => createElement("a", { href, className }, label);

export const createNoticeArea = () => createElement("div", { role: "alert" });

export const createSubmitButton = (label) => createElement("button", { className: "primary" }, label);

export function createTextInput(label, properties) {
  return createElement("input", { type: "text", placeholder: label, ariaLabel: label, ...properties });
}

/** Each of `choices` is [value, text]. */
export function createSelect(ariaLabel, choices, selectedValue) {
  const options = choices.map(([value, text]) => new Option(text, value, false, value === selectedValue));
  return createElement("select", { ariaLabel }, ...options);
}

/** Empties `notices`, and shows there any error that `run` throws. */
export async function reportFailure(notices, run) {
  notices.replaceChildren();
  try {
    await run();
  } catch (error) {
    notices.replaceChildren(createNotice("error", error.message));
    notices.scrollIntoView({ block: "nearest" });
  }
}

/** Returns a form that ignores submissions while `submit` runs, and shows its error in `notices`. */
export function createForm(className, notices, submit, ...children) {
  const form = createElement("form", { className: `toolbar ${className}` }, ...children);
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (form.ariaBusy) return;
    form.ariaBusy = "true";
    await reportFailure(notices, submit);
    form.ariaBusy = null;
  };
  return form;
}

/** Copies this page's URL with the fragment that `getHash` returns. */
export function createCopyLinkButton(getHash) {
  return createCopyButton(() => new URL(getHash(), location.href).href, undefined, "Copy link");
}
