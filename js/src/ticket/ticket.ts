// One draw of a series, a batch or a slip. REGISTRY.md has the formats.
import type { Chain } from "../beacon/chain.js";
import { edKey, edVerify } from "../beacon/curve.js";
import { type Slip, slipHash } from "../beacon/postmark.js";
import { concat, fromHex, hash, toHex, u32 } from "../bytes.js";
import type { Result } from "../draw/methods.js";
import { checkPlan, claimBytes, type Draw, filled, makePlan, type Plan, planShape } from "../draw/plan.js";
import { checkChain, resultShape } from "../draw/receipt.js";
import { check, hasCode, malformed, TallyglassError } from "../errors.js";
import { anyHex, type Document, hex, int, type Json, object, parse, string } from "../json.js";
import { codeText, LEAF_DIGITS, parseCode, type Place, placeBytes } from "../registry/code.js";
import { holdsPart } from "../registry/parts.js";
import { BATCH_NUMBERS, isInSeries, type Series, seriesNumbers } from "./claims.js";

/** What a ticket draws, and from whom. */
export type TicketPlan = Omit<Plan, "version" | "chain" | "round" | "due" | "registration">;

/** What a postmarked ticket holds of its batch. No result depends on the postmark's bytes. */
export type TicketSlip = Omit<Slip, "organiser"> & { readonly postmark: string };

interface Envelope {
  /** The ticket's code. */
  readonly ticket: string;
  readonly chain: string;
  readonly organiser: string;
  readonly salt: string;
  readonly series?: Series;
  /** The label of the batch's claim. */
  readonly batch?: string;
  readonly slip?: TicketSlip;
  /** By it the organiser owes the path. No result depends on it. */
  readonly signature?: string;
  readonly path?: readonly string[];
  readonly result?: Result;
}

/**
 * JSON.stringify gives its file. With a result, and but for a series a path, it is that draw's receipt. Those two are only
 * the organiser's word until a Checker has answered for them.
 */
export type Ticket = TicketPlan & Envelope;

const ENVELOPE = {
  ticket: string,
  chain: hex(32),
  organiser: hex(32),
  salt: hex(32),
  series: object<Series>({ parts: int, first: int, step: int }),
  batch: hex(32),
  slip: object<TicketSlip>({ round: int, first: int, count: int, root: hex(32), postmark: anyHex }),
  signature: hex(64),
  path: filled(hex(32)),
  result: resultShape,
};
const envelopeShape = object<Envelope>(ENVELOPE, ["series", "batch", "slip", "signature", "path", "result"]);
const NOT_OF_A_TICKET = ["version", "round", "due", "registration"];
const isOfPlan = (field: string) => !Object.hasOwn(ENVELOPE, field) && !NOT_OF_A_TICKET.includes(field);

export const planOf = (fields: TicketPlan) =>
  Object.fromEntries(Object.entries(fields).filter(([field]) => isOfPlan(field))) as TicketPlan;

/** Lends a part the rules and the encoding of a registered plan. */
function asRegistered(plan: TicketPlan, chain: string, salt: string): Plan {
  const registration = { organiser: salt, name: "", salt, closes: "1970-01-01T00:00:00.000Z", wait: 0 };
  return { ...plan, version: 1, chain, registration };
}

function checkOneResult({ extensions, lotto, strata }: TicketPlan): void {
  check(!extensions, "a ticket has one result, so its sample can have no extensions");
  check(!lotto && !strata, "a ticket cannot have strata or a lotto's rules; register that draw by itself");
}

/** Checks what an organiser has chosen. */
export function makeTicketPlan(chain: Chain, draw: Draw): TicketPlan {
  const { registration } = asRegistered({ title: "", method: "" }, chain.hash, chain.hash);
  const plan = planOf(makePlan(chain, draw, { registration }));
  checkOneResult(plan);
  return plan;
}

const [LABEL_FROM, LABEL_TO] = [40, 72];

export const batchTerms = (organiser: string, minute: number, label: string) =>
  concat(fromHex(organiser), u32(minute), u32(0), fromHex(label + BATCH_NUMBERS));

/** As much of a ticket's claim as the ID fixes. */
export function termsOf(ticket: Omit<Ticket, "ticket">, minute: number): Uint8Array {
  if (ticket.batch) return batchTerms(ticket.organiser, minute, ticket.batch);
  const label = claimBytes(asRegistered(ticket, ticket.chain, ticket.salt)).subarray(LABEL_FROM, LABEL_TO);
  return concat(fromHex(ticket.organiser), u32(minute), u32(0), label, seriesNumbers(ticket.series!, ticket));
}

export const minuteOf = ({ claim }: Place) => parseInt(claim.slice(0, 8), 16);

export const claimIdOf = (chain: string, terms: Uint8Array) =>
  toHex(terms.subarray(32, 36)) + toHex(hash("draw-id", fromHex(chain), terms).subarray(0, 20));

/** Encodes all of a part's plan. */
export const partBytes = (plan: TicketPlan, chain: string, salt: string) =>
  claimBytes(asRegistered(plan, chain, salt)).subarray(LABEL_FROM);

/** It has no place, so a plan that moves to another slip keeps it. The code fixes the slip and the position. */
export const slipLeafOf = (plan: TicketPlan, chain: string, salt: string) =>
  hash("slip-part", partBytes(plan, chain, salt));

/** Whether a ticket's slip is the one that its code names, and holds its plan at its number. */
function isOnSlip(ticket: Ticket, slip: TicketSlip, place: Place): boolean {
  const { chain, organiser, salt, path = [] } = ticket;
  if (!slip.postmark) throw malformed("the ticket's slip has no postmark");
  check(!ticket.signature, "a postmarked ticket has no signature");
  const isNamed = chain.startsWith(place.chain) && toHex(slipHash(chain, { ...slip, organiser })) === place.slip;
  const position = place.part - slip.first;
  return isNamed && position >= 0 && holdsPart(slip, position, slipLeafOf(planOf(ticket), chain, salt), path);
}

const OTHER_PLAN = "the ticket's plan is not the one that its code fixes";

/** Binds a plan to its place, so that no leaf can count at another position or in another batch. */
export const leafOf = (plan: TicketPlan, chain: string, salt: string, place: Place) =>
  hash("part", fromHex(chain), placeBytes(place), partBytes(plan, chain, salt));

/** A checked ticket, with what its code says, and its leaf if it is of a batch. */
type Checked = { ticket: Ticket; place: Place; leaf?: Uint8Array };

/** A checked ticket is frozen throughout, so it need not be read again. */
const checked = new WeakMap<object, Checked>();

export function readTicket(given: Document | Ticket): Checked {
  const read = (typeof given === "object" && checked.get(given)) || readAnew(given);
  checked.set(read.ticket, read);
  return { ...read, place: { ...read.place, closes: new Date(read.place.closes) } };
}

function readAnew(given: Document | Ticket): Checked {
  const fields = parse(typeof given === "string" || given instanceof Uint8Array ? given : JSON.stringify(given));
  if (!(fields instanceof Map)) throw malformed("a ticket must be an object");
  const envelope = envelopeShape(new Map([...fields].filter(([field]) => !isOfPlan(field))), "ticket");
  const { chain, salt, series, batch, slip, path } = envelope;
  const rules = new Map<string, Json>([...fields].filter(([field]) => isOfPlan(field)));
  const plan = planOf(planShape(rules.set("version", 1).set("chain", chain), "ticket"));
  const ticket = Object.freeze({ ...envelope, ...plan });
  const place = parseCode(ticket.ticket);
  if (codeText(place) !== ticket.ticket) throw malformed("a file must have a ticket's code as it was printed");

  check([series, batch, slip].filter(Boolean).length === 1, "a ticket must be of either a series, a batch or a slip");
  check(!series || !path, "a ticket of a series has no path");
  checkPlan(asRegistered(plan, chain, salt));
  checkOneResult(plan);
  if (slip || place.slip) {
    check(slip && isOnSlip(ticket, slip, place), OTHER_PLAN);
    return { ticket, place };
  }
  const leaf = batch ? leafOf(plan, chain, salt, place) : undefined;
  const isPlaced = leaf ? toHex(leaf).slice(0, LEAF_DIGITS) === place.leaf : isInSeries(series!, place);
  const isOfClaim = chain.startsWith(place.chain) && claimIdOf(chain, termsOf(ticket, minuteOf(place))) === place.claim;
  check(isPlaced && isOfClaim, OTHER_PLAN);
  return { ticket, place, leaf };
}

/** Reads a ticket or its receipt, and checks that its plan is the one that its code fixes. */
export const parseTicket = (document: Document): Ticket => readTicket(document).ticket;

export function isSigned({ organiser, signature }: Ticket, leaf: Uint8Array): boolean {
  try {
    return !!signature && edVerify(edKey(fromHex(organiser), "the organiser"), leaf, fromHex(signature));
  } catch (error) {
    if (hasCode(error, "invalid")) return false;
    throw error;
  }
}

/**
 * For a buyer who is handed a ticket now, by its own clock. The beacon's newest round is no clock for this, since
 * members who collude may know a round that is overdue. The buyer must still see that the organiser and the plan are
 * those that it agreed to, and that a series is registered. Checker.accept does the last. Only that can accept a
 * postmarked ticket, whose postmark needs a current chain.
 */
export function checkOffer(offered: Document | Ticket, chain: string | Chain, now = Date.now()): Ticket {
  const ticket = checkTerms(offered, chain, now);
  check(!ticket.slip, "the ticket is postmarked, so only a Checker can accept it");
  return ticket;
}

/** All of an offer's checks but that of a postmark. */
export function checkTerms(offered: Document | Ticket, chain: string | Chain, now: number): Ticket {
  const { ticket, place, leaf } = readTicket(offered);
  checkChain({ ...ticket, version: 1 }, chain);
  check(!leaf || isSigned(ticket, leaf), "the ticket's organiser has not signed it");
  // It would make the file invalid once the true one is known.
  check(!ticket.result, "the ticket states a result, which no open ticket can have");
  checkOpen(place, now);
  return ticket;
}

/** Refuses a ticket that has closed by a clock that is `lag` milliseconds slow. */
export function checkOpen({ closes }: { closes: Date }, now: number, lag = 0): void {
  if (now < +closes - lag) return;
  const hint = lag > 0 ? `; this machine's clock is at least ${lag / 1000} s slow` : "";
  throw new TallyglassError("too-late", `the ticket's closing second has passed: it was ${closes.toJSON()}${hint}`);
}
