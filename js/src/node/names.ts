// Host names in Node. The system's look-ups cannot be cancelled, and a process runs only two at a time. So a name gets
// only one, and neither a name that has addresses nor one that name servers can answer for waits long for it.
import dns from "node:dns/promises";
import { sleep } from "../client/http.js";

/** In milliseconds, the least that an address has over the next, and that a look-up has over a name's old addresses. */
export const HEAD_START = 300;
/** A look-up's head start if the last one was answered in this time. An old address may be a stranger's. */
const PATIENCE = 2000;
/** After a look-up has failed, its name leaves the system alone for so many times as long as that took. */
const REST = 5;
/** Whoever owns a name could give it thousands. */
const MOST_ADDRESSES = 32;
/** EAI_NODATA, which Node calls ENOTFOUND too. It also comes when one family has no address and the other no answer. */
const NO_DATA = -3007;

/** What is known of a host. */
export class Name {
  /** Of the last answer, in the resolver's order. */
  addresses: string[] = [];
  #asked?: { answered: Promise<string[]>; at: number };
  #restsUntil = 0;
  #headStart = HEAD_START;

  constructor(readonly host: string) {}

  /** Begins a look-up unless one is under way, and returns once there are addresses to try. */
  async lookUp(signal: AbortSignal): Promise<void> {
    const { answered, at } = (this.#asked ??= this.#ask());
    try {
      await Promise.race([answered, sleep(at + this.#headStart - performance.now(), signal)]);
      if (this.addresses.length > 0) return;
      this.addresses = await Promise.race([answered, askServers(this.host).catch(() => answered)]);
    } catch (error) {
      if (this.addresses.length === 0) throw error;
    }
  }

  #ask(): { answered: Promise<string[]>; at: number } {
    const at = performance.now();
    const found = at < this.#restsUntil ? askServers(this.host) : this.#askSystem(at);
    let isPrompt = false;
    const answered = found
      .then((all) => {
        isPrompt = performance.now() - at < PATIENCE;
        return (this.addresses = all);
      })
      .finally(() => ([this.#asked, this.#headStart] = [undefined, isPrompt ? PATIENCE : HEAD_START]));
    return { answered, at };
  }

  /** A failure leaves the old addresses, unless the name is gone. */
  async #askSystem(began: number): Promise<string[]> {
    try {
      const found = await dns.lookup(this.host, { all: true });
      return found.slice(0, MOST_ADDRESSES).map(({ address }) => address);
    } catch (error) {
      const { code, errno } = error as { code?: string; errno?: number };
      if (code === "ENOTFOUND" && errno !== NO_DATA) this.addresses = [];
      else this.#restsUntil = performance.now() + REST * (performance.now() - began);
      throw error;
    }
  }
}

/** This needs no thread, and soon passes over a dead name server. But it knows no hosts file, so it only stands in. */
async function askServers(host: string): Promise<string[]> {
  const resolver = new dns.Resolver({ timeout: 1000, tries: 2 });
  const [four, six] = await Promise.allSettled([resolver.resolve(host, "A"), resolver.resolve(host, "AAAA")]);
  if (four.status === "rejected" && six.status === "rejected") throw four.reason;
  return [four, six].flatMap((answer) => (answer.status === "fulfilled" ? answer.value : [])).slice(0, MOST_ADDRESSES);
}
