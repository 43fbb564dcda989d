import { fromUTF8, utf8 } from "../bytes.js";
import { malformed, TallyglassError } from "../errors.js";
import { quote } from "../json.js";
import { nextTask } from "../steps.js";
import type { Pieces } from "./events.js";

export interface Request {
  url: string;
  signal: AbortSignal;
  authorization?: string;
  /** No other request is likely to follow, so the server need not keep the connection. */
  once?: boolean;
  method?: "GET" | "POST";
  /** Hears the server's time. */
  onDate?: (date: number) => void;
}

/** The most bytes in a round, or in a refusal. */
export const MAX_ROUND = 16 << 10;
/** The milliseconds that an answer may take, and how many of its bytes must have come to earn it each one more. */
const TIMEOUT = 5000;
const SLOWEST = 64;

/** How Node reports a connection that the server closed, as it may any idle one. Browsers try again by themselves. */
const CLOSED = ["ECONNRESET", "EPIPE", "UND_ERR_SOCKET"];

export const isLookUp = (url: string) => url.includes("/v1/draws/");

const unavailable = (why: string) => new TallyglassError("unavailable", why);

/** A server took too long, where other failures show at least that it answers. */
export class Silence extends TallyglassError {}
export const tooSlow = () => new Silence("unavailable", "no answer in time");

function asRefusal(error: unknown): never {
  if (error instanceof TallyglassError) throw error;
  const { message, cause } = error as { message?: string; cause?: { message?: string } };
  throw unavailable(cause?.message || message || "no answer");
}

/**
 * The head of a 200, or of a 202 to a claim. Any other status is thrown as the refusal that it means. But a server that
 * cannot know a draw's status still gives its stamp, which is all that a look-up reads.
 */
async function open(send: typeof fetch, request: Request, limit = MAX_ROUND): Promise<Response> {
  const { url, signal, authorization, once, method } = request;
  // Node frees a connection one task after its answer ends. A request that came sooner would open another.
  await nextTask();
  signal.throwIfAborted();
  // Rounds are served as immutable, so a browser would keep a forged one for a year. It would also have two tabs that
  // ask for one stream wait for each other, in the hope of storing the answer.
  // A server that could redirect would choose whom its clients dial, even inside their own networks. With "error"
  // in place of "manual", Node 20 forgets the signal at its next garbage collection, and a hung stream is never closed.
  const init: RequestInit = { method, signal, cache: "no-store", credentials: "omit", redirect: "manual" };
  if (once) init.headers = { Connection: "close" }; // browsers ignore this
  if (authorization) init.headers = { ...init.headers, Authorization: authorization };
  const response = await send(url, init).catch((error) => {
    if (!CLOSED.includes(error?.cause?.code)) throw error;
    return send(url, init);
  });
  const date = Date.parse(response.headers.get("Date") ?? "");
  if (date) request.onDate?.(date);
  if (response.status === (method === "POST" && !url.includes("/v1/postmarks") ? 202 : 200)) return response;
  const body = await readAtMost(response, isLookUp(url) ? limit : MAX_ROUND);
  if (isLookUp(url) && typeof problemIn(body).stamp === "string") return new Response(body as BodyInit);
  if (response.status === 404 && response.headers.has("Retry-After")) {
    throw new TallyglassError("not-yet", "not published yet");
  }
  throw refusal(response.status, body);
}

/** Node keeps a listener on each request's signal for long after, so every request gets a signal of its own. */
export function childOf(signal: AbortSignal): AbortController {
  const child = new AbortController();
  if (signal.aborted) child.abort(tooSlow());
  signal.addEventListener("abort", () => child.abort(tooSlow()), { signal: child.signal });
  return child;
}

/** An answer of at most limit bytes. Its end does not rely on fetch, which in Node forgets the signal after a 421. */
export async function download(send: typeof fetch, request: Request, limit: number): Promise<Uint8Array> {
  const ended = childOf(request.signal);
  let earned = 0;
  const expire = () => {
    if (earned < 1) return ended.abort(tooSlow());
    [cancel, earned] = [afterListening(earned, expire), 0];
  };
  let cancel = afterListening(TIMEOUT, expire);
  try {
    const read = (response: Response) => readAtMost(response, limit, (bytes) => (earned += bytes / SLOWEST));
    const body = await orAbort(open(send, { ...request, signal: ended.signal }, limit).then(read), ended.signal);
    if (countValues(body) > MAX_VALUES) throw malformed("it has too many values");
    return body;
  } catch (error) {
    return asRefusal(error);
  } finally {
    cancel();
    ended.abort();
  }
}

/** An answer that is read as it comes. Only the signal limits the time. */
export async function openStream(send: typeof fetch, request: Request): Promise<Pieces> {
  const ended = childOf(request.signal);
  const response = await orAbort(open(send, { ...request, signal: ended.signal }), ended.signal).catch(asRefusal);
  const reader = response.body?.getReader();
  return async () => {
    const piece = reader && (await orAbort(reader.read(), ended.signal).catch(asRefusal)).value;
    if (!piece) ended.abort();
    return piece;
  };
}

async function readAtMost(response: Response, limit: number, onPiece?: (bytes: number) => void): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const body = new Uint8Array(limit);
  for (let size = 0; ;) {
    const piece = (await reader?.read())?.value;
    if (!piece) return body.subarray(0, size);
    if (size + piece.length > limit) {
      await reader?.cancel();
      throw Object.assign(unavailable(`its answer is longer than ${limit} bytes`), { isTooLong: true });
    }
    body.set(piece, size);
    size += piece.length;
    onPiece?.(piece.length);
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
  const { chain, detail, overdue, held } = problemIn(body);
  if (status === 503 && overdue === true) return new TallyglassError("overdue", "it is due, and has not come");
  if (typeof chain === "string") return new TallyglassError("wrong-chain", `it serves chain ${quote(chain, 64)}`);
  const why = typeof detail === "string" ? `, ${quote(detail, 200)}` : "";
  return Object.assign(unavailable(`status ${status}${why}`), { status }, Number.isSafeInteger(held) && { held });
}

function problemIn(body: Uint8Array): Record<string, unknown> {
  try {
    return JSON.parse(fromUTF8(body) ?? "") ?? {};
  } catch {
    return {};
  }
}

export const between = (least: number, most: number) => least + Math.random() * (most - least);

/** A promise's outcome, or the signal's reason if that comes first. */
export function orAbort<T>(promise: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal?.reason);
    if (signal?.aborted) abort();
    signal?.addEventListener("abort", abort, { once: true });
    promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}

/** The most that one pause of this process counts towards a server's silence, in milliseconds. */
const BEAT = 100;

/**
 * Calls back once this process has been able to hear servers for a time, and returns what cancels that. With a plain
 * timer, a caller that keeps the thread for a second would make every server look silent for that second.
 */
export function afterListening(milliseconds: number, then: () => void): () => void {
  let timer: ReturnType<typeof setTimeout>;
  const count = (left: number) => {
    // A browser delays each timer of a hidden page by a second or more.
    const beat = globalThis.document?.hidden ? left : Math.min(left, BEAT);
    timer = setTimeout(() => (left > beat ? count(left - beat) : then()), beat);
  };
  count(milliseconds);
  return () => clearTimeout(timer);
}

export function sleep(milliseconds: number, signal?: AbortSignal): Promise<void> {
  let timer: ReturnType<typeof setTimeout>;
  const woken = new Promise<void>((resolve) => (timer = setTimeout(resolve, Math.max(0, milliseconds))));
  return orAbort(woken, signal).finally(() => clearTimeout(timer));
}
