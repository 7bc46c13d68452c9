// Requests for /health, with which the page tests nodes.

export const SILENCE_TIMEOUT_MS = 1000; // An open stream sends a comment every 250 ms.
const PROBE_INTERVAL_MS = 250;
const PREFERENCE_TIMEOUT_MS = 100;
const [SILENT, NOT_READY, READY] = [0, 1, 2];

async function probeNode(url, mode = "cors") {
  try {
    const signal = AbortSignal.timeout(SILENCE_TIMEOUT_MS);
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
 * health. Waits PREFERENCE_TIMEOUT_MS for an earlier URL, and SILENCE_TIMEOUT_MS for any reply.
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
 * Calls `onSilence` if the node replies to no probe for SILENCE_TIMEOUT_MS. Returns a function that
 * stops the probes. They overlap, because one lost packet delays a new connection by a second.
 */
export function monitorNode(url, onSilence) {
  let unansweredProbeCount = 0;
  const timer = setInterval(async () => {
    if (unansweredProbeCount++ >= SILENCE_TIMEOUT_MS / PROBE_INTERVAL_MS) return onSilence();
    if ((await probeNode(url)) !== SILENT) unansweredProbeCount = 0;
  }, PROBE_INTERVAL_MS);
  return () => clearInterval(timer);
}
