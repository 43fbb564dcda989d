// Opens Node's connections, as internal/sys/dial does Go's. See journal/dialling.md. Node's own way drops an address
// that has not answered in 250 ms, which a distant one never does. Here the next is tried beside it.
import net, { type Socket } from "node:net";
import { buildConnector } from "undici";
import { afterListening, orAbort } from "../client/http.js";
import { HEAD_START, Name } from "./names.js";

/** The milliseconds after which a dial is given up. Its request has ended sooner. */
const LIMIT = 10_000;
const SOCKET = { noDelay: true, keepAlive: true, keepAliveInitialDelay: 60_000, highWaterMark: 64 << 10 };

/** Dials one server. It opens one socket, unless an address fails or is silent. */
export class Dialler {
  readonly #name: Name;
  readonly #secure = buildConnector({});
  /** The addresses that a later one has beaten, and that have not won since. */
  #lost: string[] = [];
  #distance = 0;

  constructor(url: URL) {
    this.#name = new Name(url.hostname.replace(/^\[|\]$/g, ""));
    if (net.isIP(this.#name.host)) this.#name.addresses = [this.#name.host];
  }

  readonly connect: buildConnector.connector = (options, callback) => {
    const isSecure = options.protocol === "https:";
    this.#open(Number(options.port) || (isSecure ? 443 : 80)).then(
      (httpSocket) => (isSecure ? this.#secure({ ...options, httpSocket }, callback) : callback(null, httpSocket)),
      (error) => callback(error, null),
    );
  };

  async #open(port: number): Promise<Socket> {
    const ended = new AbortController();
    const limit = setTimeout(() => ended.abort(new Error("no connection in time")), LIMIT);
    try {
      if (!net.isIP(this.#name.host)) await orAbort(this.#name.lookUp(ended.signal), ended.signal);
      return await orAbort(this.#race(port, ended.signal), ended.signal);
    } finally {
      clearTimeout(limit);
      ended.abort();
    }
  }

  /** The first socket to open. The signal closes the others. */
  #race(port: number, signal: AbortSignal): Promise<Socket> {
    const [tried, running, failures] = [[] as string[], new Set<Socket>(), [] as Error[]];
    let cancel = () => {};
    signal.addEventListener("abort", () => {
      cancel();
      for (const socket of running) socket.destroy();
    });
    return new Promise((resolve, reject) => {
      const tryNext = () => {
        cancel();
        cancel = afterListening(HEAD_START + Math.min(this.#distance, 1000), tryNext);
        const [host, began] = [this.#next(tried), performance.now()];
        if (host === undefined) return running.size > 0 || reject(failures[0] ?? new Error("the name has no address"));
        const socket = net.connect({ ...SOCKET, host, port });
        running.add(socket);
        const beaten = tried.slice(0, tried.push(host) - 1);
        socket.on("connect", () => {
          running.delete(socket);
          const lost = [...this.#lost, ...beaten];
          this.#lost = this.#name.addresses.filter((address) => address !== host && lost.includes(address));
          this.#distance = performance.now() - began;
          resolve(socket);
        });
        socket.on("error", (error) => {
          failures.push(error);
          if (running.delete(socket) && !signal.aborted) tryNext();
        });
      };
      tryNext();
    });
  }

  /** The families take turns, since a whole one may be cut off. */
  #next(tried: readonly string[]): string | undefined {
    const cost = (address: string) =>
      2 * Number(this.#lost.includes(address)) + Number(net.isIP(address) === net.isIP(tried.at(-1) ?? ""));
    return this.#name.addresses.filter((address) => !tried.includes(address)).sort((a, b) => cost(a) - cost(b))[0];
  }
}
