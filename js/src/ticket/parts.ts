// What has become of a ticket. REGISTRY.md has the rules.
import { Chain } from "../beacon/chain.js";
import type { Round } from "../beacon/round.js";
import { fromHex, hash, toHex, u64 } from "../bytes.js";
import { filled } from "../draw/plan.js";
import { check, malformed } from "../errors.js";
import { anyHex, array, type Document, object, parse, unparse } from "../json.js";
import { codeText, type Place } from "../registry/code.js";
import { earliestAfter, idBytes, idText } from "../registry/id.js";
import { holdsPart } from "../registry/parts.js";
import type { Stamp } from "../registry/stamp.js";
import { isBatch, isInSeries, readSeries } from "./claims.js";
import { codeOn, describe, drawn, readQuery, type TicketAnswer, type TicketQuery } from "./query.js";
import { Slips } from "./slip.js";
import { isSigned, planOf, type TicketPlan } from "./ticket.js";

export { codeOn, type TicketAnswer, type TicketQuery };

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
    const { code, ticket, leaf, list } = readQuery(this.chain, query);
    const placed = this.place(code);
    const { claim } = this.stamp;
    const ofSeries = code.leaf ? undefined : this.#series;
    const plan = ticket ? planOf(ticket) : ofSeries && ({ title: "", ...ofSeries.rules } as TicketPlan);
    const organiser = ticket?.organiser ?? claim?.organiser;
    const isRegistered = placed.status === "registered";
    const proved = isRegistered && !!plan && (!leaf || holdsPart(claim!, code.part, leaf, ticket!.path ?? []));
    const known = { ...(organiser && { organiser }), ...(plan && describe(plan)) };
    let answer: TicketAnswer = { ticket: codeText(code), closes: code.closes, ...placed, ...known, proved };
    if (isRegistered && value) {
      const seed = toHex(hash("part-seed", fromHex(claim!.hash), u64(code.part)));
      const result = drawn({ plan, ticket, list }, seed, placed.round!, value);
      const why = "its round is out, and its organiser owes the receipt that shows it in the batch";
      if (proved) return { ...answer, status: "drawn", result };
      answer = { ...answer, status: "withheld", why, ...(result && { owed: result }) };
    }
    return answer.status === "withheld" && leaf && isSigned(ticket!, leaf) ? { ...answer, signed: true } : answer;
  }
}

const bundleShape = object<{ info: string; lineage?: readonly string[]; stamp?: string; rounds: readonly string[] }>(
  { info: unparse, lineage: filled(anyHex), stamp: anyHex, rounds: array(unparse) },
  ["lineage", "stamp"],
);

/**
 * Checks the file that the receipts of a code's series, batch or slip share, against the hash of a chain that you trust.
 * What it returns answers for any of those receipts, with no mirror.
 */
export function verifyBundle(file: Document, trusted: string, code: string): (query: TicketQuery) => TicketAnswer {
  const place = codeOn(trusted, code);
  const bundle = bundleShape(parse(file), "bundle");
  const chain = Chain.verify(bundle.info, trusted);
  chain.extend(JSON.stringify({ handovers: bundle.lineage ?? [], total: 0 }));
  if (place.slip ? bundle.stamp !== undefined : !bundle.stamp)
    throw malformed("a bundle has a stamp, unless its tickets are postmarked");
  const parts = bundle.stamp
    ? new Parts(chain, chain.verifyStamp(idOf(place), fromHex(bundle.stamp)))
    : new Slips(chain);
  check(parts instanceof Slips || parts.stamp.claim, "the bundle's stamp has no claim");
  const rounds = new Map(bundle.rounds.map((text) => chain.verifyRound(text)).map((value) => [value.round, value]));
  return (query) => {
    const { round = 0 } = parts instanceof Slips ? parts.answer(query) : parts.place(codeOn(chain.hash, query.code));
    check(!round || rounds.has(round), `the bundle lacks round ${round}`);
    return parts.answer(query, rounds.get(round));
  };
}
