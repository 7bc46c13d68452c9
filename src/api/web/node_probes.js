// Requests for /health, with which the page tests nodes.

const SILENCE_TIMEOUT_MS = 1000; // An open stream sends a comment every 250 ms.
const UPLOAD_SILENCE_TIMEOUT_MS = 10000;
const MIN_LARGE_UPLOAD_BYTES = 2 ** 19;
const MAX_UNANSWERED_PROBE_COUNT = 4;
const PREFERENCE_TIMEOUT_MS = 100;
const [SILENT, NOT_READY, READY] = [0, 1, 2];

let largeUploadCount = 0;

/** A large upload can fill the queue of a slow link, which delays every other packet of this page. */
export const getSilenceTimeoutMs = () => (largeUploadCount > 0 ? UPLOAD_SILENCE_TIMEOUT_MS : SILENCE_TIMEOUT_MS);

/** As fetch. getSilenceTimeoutMs is longer until the request ends, if its body is large. */
export async function fetchWithBody(url, options) {
  const parts = options.body instanceof FormData ? [...options.body.values()] : [options.body ?? ""];
  const isLarge = parts.some((part) => (part.size ?? part.byteLength ?? part.length) >= MIN_LARGE_UPLOAD_BYTES);
  largeUploadCount += isLarge;
  try {
    return await fetch(url, options);
  } finally {
    largeUploadCount -= isLarge;
  }
}

async function probeNode(url, mode = "cors") {
  try {
    const signal = AbortSignal.timeout(getSilenceTimeoutMs());
    const response = await fetch(`${url}/health`, { signal, mode, cache: "no-store" });
    return response.ok ? READY : NOT_READY;
  } catch {
    return SILENT;
  }
}

/** Returns one of `urls` that replies, if no node lets this page's origin read its reply. */
export async function findRejectingNode(urls) {
  const opaqueHealths = await Promise.all(urls.map((url) => probeNode(url, "no-cors")));
  const healths = await Promise.all(urls.map((url) => probeNode(url)));
  if (healths.some((health) => health !== SILENT)) return undefined;
  return urls.find((_, index) => opaqueHealths[index] !== SILENT);
}

/**
 * Probes all `urls` at once and resolves to `{ url, isReady }` for the first of those with the best
 * health. Waits PREFERENCE_TIMEOUT_MS for an earlier URL, and the silence timeout for any reply.
 * Without a reply, `url` is undefined.
 */
export function selectNode(urls) {
  return new Promise((resolve) => {
    const healths = urls.map(() => SILENT);
    let pendingCount = urls.length;
    let acceptsAnyReply = false;
    const resolveIfDecided = () => {
      const best = Math.max(...healths);
      if (pendingCount === 0 || healths[0] === READY || (acceptsAnyReply && best !== SILENT)) {
        const url = best === SILENT ? undefined : urls[healths.indexOf(best)];
        resolve({ url, isReady: best === READY });
      }
    };
    setTimeout(() => {
      acceptsAnyReply = true;
      resolveIfDecided();
    }, PREFERENCE_TIMEOUT_MS);
    urls.forEach(async (url, index) => {
      healths[index] = await probeNode(url);
      pendingCount--;
      resolveIfDecided();
    });
  });
}

/**
 * Calls `onSilence` if the node replies to no probe for the silence timeout. Returns a function that
 * stops the probes. They overlap, because one lost packet delays a new connection by a second.
 */
export function monitorNode(url, onSilence) {
  let unansweredProbeCount = 0;
  let timer;
  const scheduleProbe = () => (timer = setTimeout(sendProbe, getSilenceTimeoutMs() / MAX_UNANSWERED_PROBE_COUNT));
  const sendProbe = async () => {
    if (unansweredProbeCount++ >= MAX_UNANSWERED_PROBE_COUNT) return onSilence();
    scheduleProbe();
    if ((await probeNode(url)) !== SILENT) unansweredProbeCount = 0;
  };
  scheduleProbe();
  return () => clearTimeout(timer);
}
