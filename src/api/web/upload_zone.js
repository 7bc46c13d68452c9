// Choosing or dropping files and directories for a matter.

import { createButton, createElement, reportFailure } from "./dom.js";

// What file managers, file servers and office programs leave in a directory, as in IsHiddenName.
const SYSTEM_NAMES = ["thumbs.db", "desktop.ini", "$recycle.bin", "recycler", "system volume information", "#recycle",
  "#snapshot", "@eadir", "@recycle", "@recently-snapshot", "~snapshot", "network trash folder"];
const isHiddenName = (name) => /^(\.|~\$|~.*\.tmp$)/.test(name) || SYSTEM_NAMES.includes(name.toLowerCase());
// The first name is the one that the person selected.
const isSystemFile = (path) => path.split("/").slice(1).some(isHiddenName);

/** Yields the UploadQueue sources of the FileSystemEntry `entry`, which can be a directory. */
async function* listEntrySources(entry) {
  const path = entry.fullPath.slice(1);
  if (isSystemFile(path)) return;
  if (entry.isFile) return yield { path, getFile: () => new Promise(entry.file.bind(entry)) };
  const reader = entry.createReader();
  try {
    for (let batch; (batch = await new Promise(reader.readEntries.bind(reader))).length > 0; ) {
      for (const child of batch) yield* listEntrySources(child);
    }
  } catch (error) {
    yield { path, getFile: () => Promise.reject(error) };
  }
}

const createSource = (file) => ({ path: file.webkitRelativePath || file.name, getFile: () => file });

async function listDroppedSources(dataTransfer) {
  // The items are readable only during the drop event. A mail program's attachment has no entry.
  const items = [...dataTransfer.items].filter(({ kind }) => kind === "file");
  const sources = [];
  for (const [entry, file] of items.map((item) => [item.webkitGetAsEntry(), item.getAsFile()])) {
    if (!entry?.isDirectory) sources.push(createSource(file));
    else for await (const source of listEntrySources(entry)) sources.push(source);
  }
  return sources;
}

/** The element's `uploadDroppedFiles` takes the DataTransfer of a drop anywhere on the page. */
export function createUploadZone(queue, notices) {
  const createPicker = (label, properties) => {
    const input = createElement("input", { type: "file", hidden: true, ...properties });
    input.onchange = () => {
      queue.addSources(Array.from(input.files, createSource).filter(({ path }) => !isSystemFile(path)));
      input.value = "";
    };
    return [createButton(label, () => input.click(), ""), input];
  };
  const uploadDroppedFiles = (dataTransfer) =>
    reportFailure(notices, async () => queue.addSources(await listDroppedSources(dataTransfer)));
  return createElement(
    "div",
    { className: "upload-zone toolbar", uploadDroppedFiles },
    createElement("span", {}, createElement("strong", {}, "Drop files or folders here. "), "PDF, scan, Word, mail or text."),
    ...createPicker("Add files", { multiple: true }),
    ...createPicker("Add a folder", { webkitdirectory: true }),
  );
}
