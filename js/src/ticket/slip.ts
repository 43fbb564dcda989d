// What has become of a postmarked ticket. REGISTRY.md has the rules.
import type { Chain } from "../beacon/chain.js";
import { checkPostmark } from "../beacon/postmark.js";
import type { Round } from "../beacon/round.js";
import { fromHex, hash, toHex, u64 } from "../bytes.js";
import { check } from "../errors.js";
import { deadline } from "../secrecy.js";
import { describe, drawn, readQuery, type TicketAnswer, type TicketQuery } from "./query.js";
import { planOf, type Ticket } from "./ticket.js";

const MOST_KEPT = 1024;

/** The closing second of a round's postmarked tickets, in milliseconds. Until then the round is surely secret. */
export const slipCloses = (chain: Chain, round: number) => Math.floor(+deadline(chain, round) / 1000) * 1000;

/** Answers for postmarked tickets, and verifies each postmark once for as long as the lineage stays the same. */
export class Slips {
  readonly #verified = new Set<string>();

  constructor(readonly chain: Chain) {}

  /**
   * The value is the ticket's verified round, if that has come. It fails as `unknown` if the chain may lack a handover.
   * Until the chain has verified a current round, a committee that has retired can forge a postmark.
   */
  answer(query: TicketQuery, value?: Round): TicketAnswer {
    const { chain } = this;
    if (query.ticket === undefined)
      throw new TypeError("a postmarked ticket is checked from its file, since no server holds its batch");
    const { code, ticket, list } = readQuery(chain, query);
    const { slip, organiser } = ticket!;
    check(slip, "the ticket is not postmarked");
    this.#verify(code.slip!, ticket!);
    const { round, first } = slip;
    // Under a later one, a ticket could be sold by one who knew its value.
    const isOnTime = round <= chain.lastRound && +code.closes === slipCloses(chain, round);
    check(isOnTime, "the ticket's closing second is not that of its round");
    const plan = planOf(ticket!);
    const known = { ticket: ticket!.ticket, closes: code.closes, organiser, ...describe(plan) };
    const answer = { ...known, postmarked: true, proved: true, round, due: chain.due(round) } as const;
    if (!value) return { ...answer, status: "postmarked" };
    const seed = toHex(hash("slip-seed", fromHex(code.slip!), u64(code.part - first)));
    return { ...answer, status: "drawn", result: drawn({ plan, ticket, list }, seed, round, value) };
  }

  #verify(name: string, { slip, organiser }: Ticket): void {
    const { lineage } = this.chain;
    const key = lineage.newest.hash + name + slip!.postmark;
    lineage.throwIfConflict();
    if (this.#verified.has(key)) return;
    checkPostmark(lineage, { ...slip!, organiser }, fromHex(slip!.postmark));
    this.#verified.add(key);
    if (this.#verified.size > MOST_KEPT) this.#verified.delete(this.#verified.keys().next().value!);
  }
}
