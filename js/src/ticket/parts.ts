// What has become of a ticket. REGISTRY.md has the rules.
import { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { fromHex, hash, toHex, u64 } from "../bytes.js";
import { type Result, resultOf } from "../draw/methods.js";
import { drawsNumbers, filled, type Summary } from "../draw/plan.js";
import { checkChain, checkList, checkResult, type Entrants } from "../draw/receipt.js";
import { check, TallyglassError } from "../errors.js";
import { anyHex, array, type Document, object, parse, unparse } from "../json.js";
import { codeText, parseCode, type Place } from "../registry/code.js";
import { earliestAfter, idBytes, idText } from "../registry/id.js";
import { holdsPart } from "../registry/parts.js";
import type { Stamp } from "../registry/stamp.js";
import { isSigned, planOf, readTicket, type Ticket, type TicketPlan } from "./ticket.js";
import { isBatch, isInSeries, readSeries } from "./claims.js";

/** What the holder of a ticket knows. */
export interface TicketQuery {
  /**
   * It must be the code that the user had before its closing second, and never one from a receipt: an organiser can
   * give one plan many positions, and show the receipt that it likes.
   */
  readonly code: string;
  /** The ticket or its receipt. A draw of a series needs neither. */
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
  readonly status: "pending" | "registered" | "drawn" | "withheld" | "void";
  /** Why it is withheld or void. */
  readonly why?: string;
  readonly closes: Date;
  /** How far a pending answer reaches. If that is past, the servers are behind or lying. */
  readonly asOf?: Date;
  readonly organiser?: string;
  readonly round?: number;
  readonly due?: Date;
  /** They are known from the ticket, or from a series' claim, which holds no title. */
  readonly rules?: Omit<TicketPlan, "entrants">;
  readonly entrants?: Summary;
  /** Whether the claim is shown to hold this draw, so that nothing is left to withhold. */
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

/** The ID under which a whole series or batch is looked up. It names no draw, so show users the code. */
export const idOf = ({ claim }: Pick<Place, "claim">): string => idText(fromHex(claim));

/** What a verified stamp says of a series or a batch. It answers for any number of tickets, and checks no more proofs. */
export class Parts {
  readonly #claimId: string;
  readonly #series: ReturnType<typeof readSeries>;

  constructor(
    readonly chain: Chain,
    readonly stamp: Stamp,
  ) {
    this.#claimId = toHex(idBytes(stamp.id));
    this.#series = stamp.claim && readSeries(stamp.claim);
  }

  /** The answer that follows from the code and the stamp alone. */
  place(code: Place): Pick<TicketAnswer, "status" | "why" | "asOf" | "round" | "due"> {
    const { chain, stamp } = this;
    const { claim } = stamp;
    const series = this.#series?.series;
    const withheld = (deed: string) => ({ status: "withheld", why: `its organiser ${deed}` }) as const;
    check(code.claim === this.#claimId, "the stamp is not of the ticket's series or batch");
    if (!stamp.final) return { status: "pending", asOf: chain.due(stamp.through) };
    if (!claim) return withheld("did not register it in time");
    if (series) check(isInSeries(series, code), "the series has no draw with that position and closing second");
    else if (!isBatch(claim) || !code.leaf || code.part >= claim.count) {
      return withheld("registered a claim that leaves it out");
    }
    // A batch that is late gets a later round, which was as secret when its claim was fixed. The rounds of a
    // series cannot move, or several of its draws would have one round.
    const earliest = earliestAfter(chain.lineage.params, +code.closes);
    const round = Math.max(earliest, stamp.round!);
    if (round > chain.lastRound) return withheld("gave it a round that will never come");
    if (series && round > earliest) return { status: "void", why: "its series was registered too late for it" };
    return { status: "registered", round, due: chain.due(round) };
  }

  /** The value is the ticket's verified round, if that has come. A refusal says nothing of the draw. */
  answer(query: TicketQuery, value?: Round): TicketAnswer {
    const code = codeOn(this.chain.hash, query.code);
    const text = codeText(code);
    const { ticket, leaf } = query.ticket === undefined ? {} : readTicket(query.ticket);
    check(!ticket || ticket.ticket === text, `the file is of another ticket, ${ticket?.ticket}`);
    if (ticket) checkChain({ ...ticket, version: 1 }, this.chain);
    check(ticket || query.entrants === undefined, "only the ticket's file can show which list it binds");
    const list = query.entrants === undefined ? undefined : checkList(ticket!, query.entrants);

    const placed = this.place(code);
    const { claim } = this.stamp;
    const ofSeries = code.leaf ? undefined : this.#series;
    const plan = ticket ? planOf(ticket) : ofSeries && ({ title: "", ...ofSeries.rules } as TicketPlan);
    const organiser = ticket?.organiser ?? claim?.organiser;
    const isRegistered = placed.status === "registered";
    const proved = isRegistered && !!plan && (!leaf || holdsPart(claim!, code.part, leaf, ticket!.path ?? []));
    const known = { ...(organiser && { organiser }), ...(plan && describe(plan)) };
    let answer: TicketAnswer = { ticket: text, closes: code.closes, ...placed, ...known, proved };
    if (isRegistered && value) {
      check(value.round === placed.round, `the ticket's round is ${placed.round}, not ${value.round}`);
      if (plan && !list && !drawsNumbers(plan)) throw new TypeError("this ticket needs its list of entrants");
      const seed = toHex(hash("part-seed", fromHex(claim!.hash), u64(code.part)));
      const result = plan && resultOf(plan, seed, value.randomness, list);
      if (ticket?.result) checkResult(ticket.result, result!);
      const why = "its round is out, and its organiser owes the receipt that shows it in the batch";
      if (proved) return { ...answer, status: "drawn", result };
      answer = { ...answer, status: "withheld", why, ...(result && { owed: result }) };
    }
    return answer.status === "withheld" && leaf && isSigned(ticket!, leaf) ? { ...answer, signed: true } : answer;
  }
}

const describe = ({ entrants, ...rules }: TicketPlan) => ({ rules, ...(entrants && { entrants }) });

const bundleShape = object<{ info: string; lineage?: readonly string[]; stamp: string; rounds: readonly string[] }>(
  { info: unparse, lineage: filled(anyHex), stamp: anyHex, rounds: array(unparse) },
  ["lineage"],
);

/**
 * Checks the file that the receipts of a code's series or batch share, against the hash of a chain that you trust.
 * What it returns answers for any of those receipts, with no mirror.
 */
export function verifyBundle(file: Document, trusted: string, code: string): (query: TicketQuery) => TicketAnswer {
  const id = idOf(codeOn(trusted, code));
  const bundle = bundleShape(parse(file), "bundle");
  const chain = Chain.verify(bundle.info, trusted);
  chain.extend(JSON.stringify({ handovers: bundle.lineage ?? [], total: 0 }));
  const parts = new Parts(chain, chain.verifyStamp(id, fromHex(bundle.stamp)));
  check(parts.stamp.claim, "the bundle's stamp has no claim");
  const rounds = new Map(bundle.rounds.map((text) => chain.verifyRound(text)).map((value) => [value.round, value]));
  return (query) => {
    const { round = 0 } = parts.place(codeOn(chain.hash, query.code));
    check(!round || rounds.has(round), `the bundle lacks round ${round}`);
    return parts.answer(query, rounds.get(round));
  };
}
