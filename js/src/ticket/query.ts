// What is asked about a ticket of any kind, and what is answered.
import type { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { type Result, resultOf } from "../draw/methods.js";
import { drawsNumbers, type Summary } from "../draw/plan.js";
import { checkChain, checkList, checkResult, type Entrants } from "../draw/receipt.js";
import { check, TallyglassError } from "../errors.js";
import type { Document } from "../json.js";
import { codeText, parseCode, type Place } from "../registry/code.js";
import { readTicket, type Ticket, type TicketPlan } from "./ticket.js";

/** What the holder of a ticket knows. */
export interface TicketQuery {
  /**
   * It must be the code that the user had before its closing second, and never one from a receipt: an organiser can
   * give one plan many positions, and show the receipt that it likes.
   */
  readonly code: string;
  /** The ticket or its receipt. A draw of a series needs neither, and a postmarked one must have one. */
  readonly ticket?: Document | Ticket;
  /** It is needed for the result of a draw among entrants. */
  readonly entrants?: Entrants;
}

/** All that is proved about a ticket. No status is a reason to draw again, or an organiser could choose among results. */
export interface TicketAnswer {
  readonly ticket: string;
  /**
   * `withheld` means that its organiser did not register it, or has not shown its path. `void` means that its series
   * was registered only after the block of its round.
   */
  readonly status: "pending" | "registered" | "postmarked" | "drawn" | "withheld" | "void";
  /** Why it is withheld or void. */
  readonly why?: string;
  readonly closes: Date;
  /** The ticket rests on its postmark. It is not registered: no server holds its batch. */
  readonly postmarked?: true;
  /** How far a pending answer reaches. If that is past, the servers are behind or lying. */
  readonly asOf?: Date;
  readonly organiser?: string;
  readonly round?: number;
  readonly due?: Date;
  /** They are known from the ticket, or from a series' claim, which holds no title. */
  readonly rules?: Omit<TicketPlan, "entrants">;
  readonly entrants?: Summary;
  /** Whether the claim or the slip is shown to hold this draw, so that nothing is left to withhold. */
  readonly proved: boolean;
  /** A withheld ticket has its organiser's signature, which shows who is to blame. */
  readonly signed?: true;
  /** It is there if the ticket is drawn. */
  readonly result?: Result;
  /** The only result that a withheld ticket can have. It is no fair draw: such a ticket may be newer than its round. */
  readonly owed?: Result;
}

/** Reads a code, and fails as `wrong-chain` unless it names the chain with this hash. */
export function codeOn(chain: string, code: string): Place {
  const place = parseCode(code);
  if (chain.toLowerCase().startsWith(place.chain)) return place;
  throw new TallyglassError("wrong-chain", `the ticket is for the chain whose hash begins with ${place.chain}`);
}

/** Sees that a query's code, ticket and list belong together. */
export function readQuery(chain: Chain, query: TicketQuery) {
  const { ticket, place, leaf } = query.ticket === undefined ? {} : readTicket(query.ticket);
  const code = place && ticket?.ticket === query.code ? place : codeOn(chain.hash, query.code);
  const isOfCode = !ticket || code === place || ticket.ticket === codeText(code);
  check(isOfCode, `the file is of another ticket, ${ticket?.ticket}`);
  if (ticket) checkChain({ ...ticket, version: 1 }, chain);
  check(ticket || query.entrants === undefined, "only the ticket's file can show which list it binds");
  return { code, ticket, leaf, list: query.entrants === undefined ? undefined : checkList(ticket!, query.entrants) };
}

type Known = Pick<ReturnType<typeof readQuery>, "ticket" | "list"> & { plan?: TicketPlan };

/** A plan's result, to which any that its ticket states is held. */
export function drawn({ plan, ticket, list }: Known, seed: string, round: number, value: Round): Result | undefined {
  check(value.round === round, `the ticket's round is ${round}, not ${value.round}`);
  if (plan && !list && !drawsNumbers(plan)) throw new TypeError("this ticket needs its list of entrants");
  const result = plan && resultOf(plan, seed, value.randomness, list);
  if (ticket?.result) checkResult(ticket.result, result!);
  return result;
}

export const describe = ({ entrants, ...rules }: TicketPlan) => ({ rules, ...(entrants && { entrants }) });
