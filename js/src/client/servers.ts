// A client's options, and the servers that they name.
import { type ServerFailure, TallyglassError } from "../errors.js";
import { Driver } from "./driver.js";
import { type Copy, readCopies, type Reading } from "./events.js";
import type { Role } from "./hearing.js";
import { download, openStream, type Request } from "./http.js";
import { Lines } from "./lines.js";
import { type Query, Read, Restraint } from "./reads.js";

export interface ClientOptions {
  /** Sends the requests, in place of the global fetch, or in Node that of undici. */
  fetch?: typeof fetch;
  /** The judge of which round is current, in place of Date.now. */
  now?: () => number;
  /** Hears of each server's failures, even those that another server made up for. */
  onFailure?: (failure: ServerFailure) => void;
  /**
   * The hash of a committee that you have verified before: chain.progress.committee. No round is accepted until the
   * lineage holds it, so the keys of earlier committees can forge no later round.
   */
  // This gain has no figure. There is none by default, because a first run knows no committee. Give one whenever you
  // have one. See journal/lineage.md.
  committee?: string;
  /**
   * Has every call of a client that is late wait until so many servers have confirmed its answer. A majority is over half
   * of them, or the pinned one. onFailure hears of the others meanwhile, with the code unconfirmed.
   */
  // Retired keys can then forge nothing unless their thief runs that many of the servers. It is off because rounds would
  // stop whenever too many were dead. Turn it on if that costs you less than the risk. See journal/clients-hearing.md.
  confirmations?: number | "majority";
  /**
   * One of the URLs, whose server you trust. It is asked first, a full mirror does not close its stream first, and its
   * confirmation counts for a majority's.
   */
  // This gain has no figure. There is none by default, because only the user knows whom to trust. Pin a mirror that
  // you run. See journal/following.md.
  pinned?: string;
  /** Whether nobody is looking, in place of document.hidden, which a worker lacks. The client then holds no stream. */
  hidden?: () => boolean;
}

/** @internal What sends the requests of a client that was given no fetch, if not the global one. */
export const transport: { fetch?: typeof fetch } = {};

/** Fetches a path of the chain, of at most limit bytes, from one server. */
export type Get = ((path: string, limit: number) => Promise<Uint8Array>) & { mirror: number };

/** Untrusted servers, of which the first to give a verified answer wins. They are known by their place in `urls`. */
export class Servers {
  /** Without passwords, since errors name them. */
  readonly urls: readonly string[];
  readonly driver: Driver;
  readonly lines: Lines;
  readonly restraint: Restraint;
  readonly role: Role;
  readonly now: () => number;
  readonly hidden: () => boolean;
  /** By server, where its requests go. */
  readonly #bases: Pick<Request, "url" | "authorization">[];
  readonly #options: ClientOptions;

  constructor(hash: string, urls: readonly string[], options: ClientOptions) {
    const listed = listOf(urls, options.pinned);
    this.urls = listed.map(redacted);
    // The URL names the chain, so that no cache can answer with another's rounds.
    this.#bases = listed.map((url) => withoutCredentials(`${url}/chains/${hash}`));
    this.role = roleOf(listed.length, options);
    const seed = Math.floor(Math.random() * 2 ** 32);
    this.driver = new Driver({ mirrors: this.urls.length, period: 0, seed, pinned: options.pinned !== undefined });
    this.lines = new Lines(this.driver.ranked); // so that a first stream can use the connection of a first read
    this.restraint = new Restraint(this.urls.length);
    this.now = options.now ?? Date.now;
    this.hidden = options.hidden ?? (() => globalThis.document?.hidden === true);
    this.#options = options;
  }

  report(mirror: number, error: TallyglassError): void {
    // A stale answer's round has had no hearing, so only the text is passed on.
    if (error.code === "stale") error = new TallyglassError("stale", error.message);
    this.#options.onFailure?.({ url: this.urls[mirror], error });
  }

  get #send(): typeof fetch {
    return this.#options.fetch ?? transport.fetch ?? fetch;
  }

  #request(mirror: number, path: string, signal: AbortSignal): Request {
    const { url, authorization } = this.#bases[mirror];
    return { url: url + path, authorization, signal };
  }

  getter(mirror: number, signal: AbortSignal, how: Pick<Request, "once" | "method" | "onDate"> = {}): Get {
    const get = (path: string, limit: number) =>
      download(this.#send, { ...this.#request(mirror, path, signal), ...how }, limit);
    return Object.assign(get, { mirror });
  }

  async openStream(mirror: number, path: string, signal: AbortSignal, how: Reading): Promise<AsyncIterable<Copy>> {
    return readCopies(await openStream(this.#send, this.#request(mirror, path, signal)), how);
  }

  /** All servers, in the order in which a read would ask them. */
  inOrder(): number[] {
    return [...this.lines.order];
  }

  /** The first answer that verifies. */
  async ask<T>(query: Query<T>, signal?: AbortSignal): Promise<T> {
    signal?.throwIfAborted();
    return new Read(this, query).run(signal);
  }
}

/** Checks a user's URLs. A pinned one comes first. */
function listOf(urls: readonly string[], pinned?: string): string[] {
  if (!Array.isArray(urls) || urls.length === 0) throw new TypeError("a client needs an array of servers' URLs");
  for (const url of urls) {
    if (!/^https?:\/\/[^\s/?#][^\s?#]*$/i.test(url) || !URL.canParse(url)) {
      throw new TypeError(
        `${JSON.stringify(redacted(String(url)))} is not a server's URL, such as https://mirror.example`,
      );
    }
  }
  if (pinned !== undefined && !urls.includes(pinned)) throw new TypeError("the pinned URL must be one of the servers'");
  return [...new Set([pinned ?? urls[0], ...urls].map((url) => url.replace(/\/+$/, "")))];
}

/** Checks a user's options. */
function roleOf(sources: number, { confirmations = "majority", pinned }: ClientOptions): Role {
  if (confirmations === "majority") return { sources, k: 0, pinned: pinned !== undefined };
  if (Number.isInteger(confirmations) && confirmations >= 1 && confirmations <= sources) {
    return { sources, k: confirmations, pinned: false };
  }
  throw new TypeError(`confirmations must be "majority", or a number from 1 to ${sources}`);
}

/** Makes a URL fit for a log, even one that cannot be parsed. */
const redacted = (url: string) => url.replace(/(\/\/[^/:]*:)[^/]*@/, "$1xxxxx@");

/** fetch refuses a URL that holds a name or a password, so those go in a header. */
function withoutCredentials(text: string): Pick<Request, "url" | "authorization"> {
  const url = new URL(text);
  if (!url.username && !url.password) return { url: text };
  const byte = (_: string, digits: string) => String.fromCharCode(parseInt(digits, 16));
  const credentials = `${url.username}:${url.password}`.replace(/%([0-9a-f]{2})/gi, byte);
  url.username = url.password = "";
  return { url: url.href, authorization: `Basic ${btoa(credentials)}` };
}
