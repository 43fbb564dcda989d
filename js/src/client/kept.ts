// Keeps what a client has checked from one run to the next.
import { Chain } from "../beacon/chain.js";
import { readHandover } from "../beacon/handover.js";
import { PATIENCE } from "./hearing.js";
import { orAbort, sleep } from "./http.js";
import { Pager } from "./pager.js";
import type { Servers } from "./servers.js";

/** For so many milliseconds after one server has shown what is kept, the others are waited for. */
const GRACE = 250;

/** A place for text that nobody else can write to. `localStorage` is one, though it fills at about 4,000 handovers. */
export interface Keep {
  getItem(key: string): string | null | undefined | Promise<string | null | undefined>;
  setItem(key: string, text: string): unknown;
}

/** No failure of the place is passed on, since it costs only time. */
export class Kept {
  /** How many committees and rosters the place has. */
  #saved = 0;
  #saving: Promise<unknown> = Promise.resolve();
  readonly #key: string;

  constructor(
    readonly keep: Keep,
    readonly hash: string,
  ) {
    this.#key = `tallyglass-${hash}`;
  }

  /**
   * The kept chain, with the servers that show its last handover now. An earlier run may have been shown a forgery by
   * retired keys. So it stands only for what those servers would have sent, and must hold the required committee.
   */
  async load(servers: Servers, required?: string, signal?: AbortSignal) {
    const text = await (async () => this.keep.getItem(this.#key))().catch(() => undefined);
    const chain = Chain.load(text, this.hash);
    if (!chain || (required !== undefined && !chain.lineage.named(required))) return undefined;
    const showing = await whoShows(chain.lineage.newest, servers, signal);
    if (showing.length === 0) return undefined;
    this.#saved = chain.lineage.knowledge;
    return { chain, showing };
  }

  /** Saves a chain that has learned something. Writes go one at a time, so that none overtakes a newer one. */
  save(chain: Chain): Promise<unknown> {
    const write = () => {
      if (chain.lineage.knowledge <= this.#saved) return;
      const text = chain.save();
      this.#saved = chain.lineage.knowledge;
      return this.keep.setItem(this.#key, text);
    };
    return (this.#saving = this.#saving.then(write).catch(() => {}));
  }
}

/** The servers whose lineage holds a committee. A late one is left out. */
async function whoShows({ number, hash }: { number: number; hash: string }, servers: Servers, signal?: AbortSignal) {
  if (number === 0) return servers.inOrder();
  const [showing, over] = [[] as number[], new AbortController()];
  const endIn = (milliseconds: number) => sleep(milliseconds, over.signal).then(() => over.abort());
  const ask = async (mirror: number) => {
    const { handovers } = await orAbort(new Pager(servers.getter(mirror, over.signal)).fetch(number, ""), over.signal);
    if (!handovers.some((text) => readHandover(text).header.next === hash)) return;
    showing.push(mirror);
    endIn(GRACE).catch(() => {});
  };
  endIn(PATIENCE).catch(() => {});
  await orAbort(Promise.allSettled(servers.inOrder().map(ask)), signal).finally(() => over.abort());
  return showing;
}
