// Numbers and dates. A time or rate of 0 means that nothing was measured.

export const formatCount = (count) => count.toLocaleString();

export const formatPercent = (share) => `${Number((share * 100).toFixed(1))}%`;

export function formatDuration(milliseconds) {
  if (!milliseconds) return "–";
  if (milliseconds >= 1000) return `${(milliseconds / 1000).toFixed(2)} s`;
  return `${milliseconds.toFixed(milliseconds < 10 ? 1 : 0)} ms`;
}

export function formatRate(rate, unitSize, unit) {
  return rate ? `${formatCount(Math.round(rate / unitSize))} ${unit}` : "–";
}

export const formatGibibytes = (byteCount) => (byteCount / 2 ** 30).toFixed(1);

export const formatDate = (unixMs) =>
  new Date(unixMs).toLocaleDateString(undefined, { dateStyle: "medium" });

export function formatWait(milliseconds) {
  const seconds = Math.ceil(milliseconds / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.ceil(seconds / 60)} minutes`;
}

export const formatDateTime = (unixMs) =>
  new Date(unixMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });

/** `noun` is singular. */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatByteCount = (byteCount) =>
  byteCount < 2 ** 20 ? `${Math.ceil(byteCount / 2 ** 10)} KiB` : `${(byteCount / 2 ** 20).toFixed(1)} MiB`;
