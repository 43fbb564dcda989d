import { fromUTF8, utf8 } from "../bytes.js";
import { malformed, TallyglassError } from "../errors.js";
import { quote } from "../json.js";

export interface Request {
  url: string;
  /** The most bytes, and milliseconds, that the answer may take. */
  limit: number;
  allowed: number;
  signal: AbortSignal;
  /** No other request is likely to follow, so the server need not keep the connection. */
  once?: boolean;
  method?: "GET" | "POST";
}

/** How Node reports a connection that the server closed, as it may any idle one. Browsers try again by themselves. */
const CLOSED = ["ECONNRESET", "EPIPE", "UND_ERR_SOCKET"];

const unavailable = (why: string) => new TallyglassError("unavailable", why);

/** The body of a 200, or of a 202 to a POST. Anything else is thrown as not-yet, wrong-chain or unavailable. */
export async function download(
  send: typeof fetch,
  { url, limit, allowed, signal, once, method }: Request,
): Promise<Uint8Array> {
  signal.throwIfAborted();
  const request = new AbortController();
  const abort = () => request.abort();
  const timer = setTimeout(abort, allowed);
  signal.addEventListener("abort", abort);
  try {
    // Rounds are served as immutable, so a browser would keep a forged one for a year.
    const init: RequestInit = { method, signal: request.signal, cache: "no-store", credentials: "omit" };
    if (once) init.headers = { Connection: "close" }; // browsers ignore this
    const response = await send(url, init).catch((error) => {
      if (!CLOSED.includes(error?.cause?.code)) throw error;
      return send(url, init);
    });
    const body = await readAtMost(response, limit);
    if (countValues(body) > MAX_VALUES) throw malformed("it has too many values");
    if (response.status === (method === "POST" ? 202 : 200)) return body;
    if (response.status === 404 && response.headers.has("Retry-After")) {
      throw new TallyglassError("not-yet", "not published yet");
    }
    throw refusal(response.status, body);
  } catch (error) {
    if (error instanceof TallyglassError) throw error;
    const { message, cause } = error as { message?: string; cause?: { message?: string } };
    throw unavailable(request.signal.aborted ? "no answer in time" : cause?.message || message || "no answer");
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abort);
  }
}

async function readAtMost(response: Response, limit: number): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const body = new Uint8Array(limit);
  for (let size = 0; ;) {
    const piece = (await reader?.read())?.value;
    if (!piece) return body.subarray(0, size);
    if (size + piece.length > limit) {
      await reader?.cancel();
      throw unavailable(`its answer is longer than ${limit} bytes`);
    }
    body.set(piece, size);
    size += piece.length;
  }
}

/** A document of many tiny values is slow to parse. The largest genesis has ten for each of 1,024 members. */
const MAX_VALUES = 16 * 1024;

function countValues(body: Uint8Array): number {
  let count = 0;
  for (const mark of utf8(",[{")) {
    for (let at = body.indexOf(mark); at >= 0 && count <= MAX_VALUES; at = body.indexOf(mark, at + 1)) count++;
  }
  return count;
}

function refusal(status: number, body: Uint8Array): TallyglassError {
  const { chain, detail } = problemIn(body);
  if (typeof chain === "string") return new TallyglassError("wrong-chain", `it serves chain ${quote(chain, 64)}`);
  const why = typeof detail === "string" ? `, ${quote(detail, 200)}` : "";
  return Object.assign(unavailable(`status ${status}${why}`), { status });
}

function problemIn(body: Uint8Array): { chain?: unknown; detail?: unknown } {
  try {
    return JSON.parse(fromUTF8(body) ?? "") ?? {};
  } catch {
    return {};
  }
}

/** Waits, and throws the signal's reason if that comes first. */
export function sleep(milliseconds: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const wake = () => {
      signal?.removeEventListener("abort", abort);
      resolve();
    };
    const timer = setTimeout(wake, Math.max(0, milliseconds));
    signal?.addEventListener("abort", abort, { once: true });
  });
}
