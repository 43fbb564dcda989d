// Who registers a draw.
import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Chain, lookaheadOf } from "../beacon/chain.js";
import { concat, fromHex, hash, toHex, u32 } from "../bytes.js";
import { check } from "../errors.js";
import { type Document, hex, object, parse } from "../json.js";
import { readClaim } from "../registry/claim.js";
import { MINUTE } from "../registry/id.js";
import { announcementBytes } from "./announcement.js";
import { claimBytes, type Draw, makePlan, type Plan, planHash } from "./plan.js";
import { str } from "./text.js";

const keyFileShape = object<{ organiser: string; seed: string }>({ organiser: hex(32), seed: hex(32) });

/** When a registered draw is, and what tells it from the organiser's others. */
export interface Schedule {
  /** Two draws with the same name, closing time, title and numbers have one ID, and only the first counts. */
  name?: string;
  /** A whole minute. By default it is the soonest for which a plan can be registered at once. */
  closes?: Date;
  /** The draw is at least this many rounds after the earliest that its closing time allows. */
  wait?: number;
  /** From minutesAhead, for an ID that is to be announced. Keep it, since the ID depends on it. */
  ahead?: number;
}

/**
 * Blocks are made one lookahead before their rounds, so a draw that closes then can go into the block that is being
 * made now. The clock is the organiser's own, since a mirror that chose the time would choose the ID.
 * A motion can change the lookahead, which a client's chain learns from `lookahead`.
 */
export function soonestClosing(chain: Chain, now = Date.now()): Date {
  const withinLookahead = Math.floor((now + lookaheadOf(chain.info, chain.committees)) / MINUTE);
  // However short the lookahead, there must be time to register the plan, and to publish its ID.
  const { cap, rounds_per_epoch, period_ms } = chain.info.genesis;
  const least = now + Math.max(15_000, 3 * cap * rounds_per_epoch * period_ms);
  return new Date(MINUTE * Math.max(withinLookahead, Math.floor(least / MINUTE) + 1));
}

/** An organiser's secret key. Only keyFile reveals it, so logging an Organiser is safe. */
export class Organiser {
  /** The public key. */
  readonly key: string;
  readonly #seed: Uint8Array;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.key = toHex(ed25519.getPublicKey(seed));
  }

  static generate(): Organiser {
    return new Organiser(randomBytes(32));
  }

  /** Reads a key file, which is the same as that of `tallyglass draw`. */
  static load(keyFile: Document): Organiser {
    const { organiser, seed } = keyFileShape(parse(keyFile), "the key file");
    const loaded = new Organiser(fromHex(seed));
    check(loaded.key === organiser, "the key file is damaged: its seed does not give its organiser");
    return loaded;
  }

  /** Keep it secret. Whoever has it can register a list of their own under an ID that you have announced. */
  keyFile(): string {
    return JSON.stringify({ organiser: this.key, seed: toHex(this.#seed) }) + "\n";
  }

  /** Makes a plan to register. The same choices give the same plan again, and with any other list the same ID. */
  plan(chain: Chain, draw: Draw & Schedule): Plan {
    const { name = "", closes = soonestClosing(chain), wait = 0, ahead, ...choices } = draw;
    if (!(closes instanceof Date)) throw new TypeError("a closing time is a Date");
    const salt = toHex(hash("draw-salt", this.#seed, fromHex(chain.hash), u32(+closes / MINUTE), str(name)));
    return makePlan(chain, choices, {
      registration: { organiser: this.key, name, salt, closes: closes.toJSON(), wait, ahead: ahead || undefined },
    });
  }

  /** The plan's signed claim in hexadecimal, for Client.register. It holds no secret, so anybody may send it on. */
  sign(plan: Plan): string {
    check(plan.registration?.organiser === this.key, "the plan is not one that this key is to register");
    return toHex(concat(claimBytes(plan), this.signHash(fromHex(planHash(plan)))));
  }

  /** The signed claim that puts a plan's ID on the chain before there are bets, for Client.register. */
  announce(plan: Plan): string {
    check(plan.registration?.organiser === this.key, "the plan is not one that this key is to register");
    const chain = fromHex(plan.chain);
    const bytes = announcementBytes(readClaim(chain, claimBytes(plan)));
    check(bytes, "the plan has no `ahead`, as happens if it closes too soon to be announced");
    return toHex(concat(bytes, this.signHash(fromHex(readClaim(chain, bytes).hash))));
  }

  /** @internal */
  signHash(digest: Uint8Array): Uint8Array {
    return ed25519.sign(digest, this.#seed);
  }

  /** @internal The key for the platform's own signing, which is several times as fast. */
  platformKey(): Promise<CryptoKey> {
    const pkcs8 = Uint8Array.from([...fromHex("302e020100300506032b657004220420"), ...this.#seed]);
    return crypto.subtle.importKey("pkcs8", pkcs8, "Ed25519", false, ["sign"]);
  }

  /** @internal */
  seriesSalt(chain: string, minute: number, name: string): string {
    return toHex(hash("series-salt", this.#seed, fromHex(chain), u32(minute), str(name)));
  }
}
