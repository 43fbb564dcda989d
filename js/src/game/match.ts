// The player's side of GAMES.md, section 2.
import type { Round } from "../beacon/round.js";
import type { CallOptions, Client } from "../client/client.js";
import { check, TallyglassError } from "../errors.js";
import { type Document, object, quote } from "../json.js";
import { checkSecret } from "../secrecy.js";
import {
  checkCommitment,
  type Commitment,
  commitmentId,
  commitmentShape,
  parseCommitment,
  parseSmall,
  sourceOf,
} from "./commitment.js";
import type { Source } from "./source.js";

/** What a player has agreed to play. Never copy it from the commitment. */
export interface Agreed {
  /** The server's public key. */
  readonly server: string;
  readonly name: string;
  readonly terms: string;
}

const INSIDE = Symbol();

/** A commitment that this player has accepted in time. */
export class Match {
  private constructor(
    inside: symbol,
    readonly commitment: Commitment,
  ) {
    if (inside !== INSIDE) throw new TypeError("use Match.accept");
  }

  /**
   * Checks a commitment that has just arrived. Stake nothing until it has succeeded. It fails as too-late from the
   * round's deadline on, by this machine's clock, and also if the beacon shows that clock to be slow. While the beacon
   * gives no current round, it accepts nothing. Give the client mirrors that the server has not chosen.
   */
  static async accept(client: Client, commitment: Document, agreed: Agreed, options?: CallOptions): Promise<Match> {
    if (![agreed?.server, agreed?.name, agreed?.terms].every((text) => typeof text === "string")) {
      throw new TypeError("say what the player agreed to, as { server, name, terms }");
    }
    const c = parseCommitment(commitment);
    if (c.chain !== client.chain.hash)
      throw new TallyglassError("wrong-chain", `the commitment is for chain ${c.chain}`);
    check(c.server === agreed.server, `the commitment is by another server, ${c.server}`);
    check(c.name === agreed.name, `the commitment is for another match, ${quote(c.name)}`);
    check(c.terms === agreed.terms, `the commitment has other terms, ${quote(c.terms)}`);
    check(c.round <= client.chain.lastRound, `there is no round ${c.round}`);
    await checkSecret(client, c.round, options);
    return new Match(INSIDE, c);
  }

  /** Reads what save wrote. That is only this player's own note, so never restore what a server sends. */
  static restore(saved: Document): Match {
    const { accepted } = object<{ accepted: Commitment }>({ accepted: commitmentShape })(
      parseSmall(saved),
      "the match",
    );
    return new Match(INSIDE, checkCommitment(accepted));
  }

  save(): string {
    return JSON.stringify({ accepted: this.commitment }) + "\n";
  }

  /**
   * Checks that another player holds the same commitment. Get that by a way that the server does not control. It fails
   * as two-commitments if the server has signed both for one match, which the pair proves to anybody.
   */
  compare(theirs: Document): void {
    const fields = parseSmall(theirs);
    const isSaved = fields instanceof Map && fields.has("accepted");
    const [a, b] = [this.commitment, isSaved ? Match.restore(theirs).commitment : parseCommitment(theirs)];
    if (commitmentId(a) === commitmentId(b)) return;
    const same = a.chain === b.chain && a.server === b.server && a.name === b.name;
    check(same, `the other player is in another match, ${quote(b.name)} of server ${b.server}`);
    throw new TallyglassError("two-commitments", "the server has signed two commitments for one match");
  }

  /** The source that the server had to deal from. Deal again, and compare that with every card that you saw. */
  check(round: Round, secret: string): Source {
    return sourceOf(this.commitment, round, secret);
  }
}
