// Sends Node's requests. The fetch of Node 20 throws outside any promise, and so ends the process, if a server closes
// its connection inside a trailer. So the client brings its own, with pools of its own, since the parser is in there.
import { type Dispatcher, fetch, Pool } from "undici";
import { afterListening, childOf } from "../client/http.js";
import { Dialler } from "./dial.js";

/** The milliseconds after which a kept connection is raced. A read then has time for a handshake and an answer. */
const STALLED = 2500;

/** After a 421, fetch would repeat the request on a connection that nothing can close, and the program could not exit. */
function failing421(handler: Dispatcher.DispatchHandlers): Dispatcher.DispatchHandlers {
  const onHeaders = handler.onHeaders!.bind(handler);
  handler.onHeaders = (status, ...rest) => {
    if (status === 421) throw new Error("status 421");
    return onHeaders(status, ...rest);
  };
  return handler;
}

/** The connections to one server, which all of a process's clients share. */
export class Origin {
  readonly #dialler: Dialler;
  #pool: Pool;
  /** Whether its last answer was. If not, the server is slow, and a second connection would slow it further. */
  #isQuick = false;

  constructor(readonly url: URL) {
    this.#dialler = new Dialler(url);
    this.#pool = this.#newPool();
  }

  /** A request that gets no answer on a kept connection, which a NAT may have forgotten, is raced on a new one. */
  fetch(url: string, init: RequestInit): Promise<Response> {
    if (!this.#isQuick || this.#pool.stats.free === 0) return this.#send(this.#pool, url, init);
    const first = childOf(init.signal!);
    let rival: Pool | undefined;
    return new Promise((resolve, reject) => {
      const takeOver = (response: Response) => {
        if (response.status === 429 || response.status >= 500) return; // a busy server may yet answer the first
        resolve(response);
        this.#pool.close().catch(() => {}); // it finishes the requests that it has
        [this.#pool, rival] = [rival!, undefined];
        first.abort();
      };
      const race = () => this.#send((rival = this.#newPool()), url, init).then(takeOver, () => {});
      const cancel = afterListening(STALLED, race);
      this.#send(this.#pool, url, { ...init, signal: first.signal })
        .then(resolve, reject)
        .finally(() => {
          cancel();
          rival?.destroy(); // after a mere abort, undici would dial once more
        });
    });
  }

  async #send(pool: Pool, url: string, init: RequestInit): Promise<Response> {
    const began = performance.now();
    const dispatcher = pool.compose((dispatch) => (request, handler) => dispatch(request, failing421(handler)));
    const response = await fetch(url, { ...(init as object), dispatcher });
    this.#isQuick = performance.now() - began < STALLED / 2;
    return response as never;
  }

  #newPool(): Pool {
    return new Pool(this.url.origin, { connect: this.#dialler.connect });
  }
}
