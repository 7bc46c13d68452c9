// Tells a person that an administrator has issued a key to their earlier records.

import { createButton, createNotice, getElement } from "./dom.js";

/** `person` is the body of GET /v1/me. */
export function showHandoverNotice(person) {
  // The dismissal is stored in the browser, because the administrator has had the key too.
  const storageName = `seqsplit_seen_handover_${person.person_id}`;
  const handoverId = `${person.handover_count} ${person.last_handover_unix_ms}`;
  if (!person.handover_count || localStorage.getItem(storageName) === handoverId) return;
  const time = new Date(person.last_handover_unix_ms).toLocaleString();
  const repeats = person.handover_count > 1 ? ` This has happened ${person.handover_count} times.` : "";
  const action = person.directory_username
    ? "changed which directory, account or key opens"
    : "received a key that opens";
  const text =
    `${person.directory_username ? "By" : "On"} ${time}, an administrator (${person.last_handover_admin_id}) ` +
    `${action} your earlier conversations.${repeats} Report it if you did not ask for that. `;
  const dismissNotice = () => {
    localStorage.setItem(storageName, handoverId);
    notice.remove();
  };
  const notice = createNotice("warning", text, createButton("Dismiss", dismissNotice));
  getElement("handover-notices").replaceChildren(notice);
}
