// Keeps what a client has checked from one run to the next.
import { Chain } from "../beacon/chain.js";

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

  /** A chain that lacks the required committee may be a forgery that an earlier run was shown, and is passed over. */
  async load(required?: string): Promise<Chain | undefined> {
    const text = await (async () => this.keep.getItem(this.#key))().catch(() => undefined);
    const chain = Chain.load(text, this.hash);
    if (!chain || (required !== undefined && !chain.lineage.named(required))) return undefined;
    this.#saved = chain.lineage.knowledge;
    return chain;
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
