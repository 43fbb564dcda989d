// The server's side of GAMES.md, section 2.
import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { fromHex, toHex } from "../bytes.js";
import { hex } from "../json.js";
import { firstAfter } from "../secrecy.js";
import { type Commitment, commitmentId, hashOf, sourceOf } from "./commitment.js";
import type { Source } from "./source.js";

/** Deals matches with hidden cards. */
export class Server {
  readonly #seed: Uint8Array;
  /** The public key, which players must have beforehand. */
  readonly key: string;

  /** The seed is 32 random bytes in hexadecimal, as in the file of `tallyglass match key`. Keep it, and keep it secret. */
  constructor(seed: string) {
    this.#seed = fromHex(hex(32)(seed, "a server's seed"));
    this.key = toHex(ed25519.getPublicKey(this.#seed));
  }

  /**
   * Begins a match, with the first round that leaves the commitment `delivery` milliseconds to reach the players.
   * Store both results before you send it, since a lost secret looks just like a server that has walked away.
   *
   * Never use a name twice: two commitments with one name prove cheating. The terms say who plays in which seat, for
   * what stakes, and by which rules, including each label that will be used.
   */
  commit(chain: Chain, name: string, terms: string, delivery = 3000): { commitment: Commitment; secret: string } {
    if (!Number.isFinite(delivery) || delivery <= 0) throw new TypeError("the delivery is some milliseconds, above 0");
    const secret = toHex(randomBytes(32));
    const round = firstAfter(chain, Date.now() + delivery);
    const unsigned = { chain: chain.hash, round, server: this.key, name, terms, secret_hash: hashOf(secret) };
    const signature = toHex(ed25519.sign(fromHex(commitmentId(unsigned)), this.#seed));
    return { commitment: Object.freeze({ ...unsigned, signature }), secret };
  }

  /** The source of a match's cards. It takes only this server's commitments, so a player cannot skip Match.accept. */
  deal(commitment: Commitment, round: Round, secret: string): Source {
    if (commitment.server === this.key) return sourceOf(commitment, round, secret);
    throw new TypeError("the commitment is another server's; a player must accept it, and then check the match");
  }
}
