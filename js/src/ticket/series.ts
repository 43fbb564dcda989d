// Making a series, such as a year of keno.
import type { Chain } from "../beacon/chain.js";
import { concat, fromHex, hash, toHex } from "../bytes.js";
import type { Organiser } from "../draw/organiser.js";
import type { Draw } from "../draw/plan.js";
import { check } from "../errors.js";
import { CLAIM_SIZE } from "../registry/claim.js";
import { codeText, parseCode } from "../registry/code.js";
import { MINUTE } from "../registry/id.js";
import { claimIdOf, makeTicketPlan, minuteOf, readTicket, termsOf, type Ticket } from "./ticket.js";
import { blockTime, closingIn, lookahead, openMinute } from "./claims.js";

export interface Timetable {
  /** Tells apart series that are otherwise alike. */
  name?: string;
  /** The whole second at which the first draw closes. By default it is the soonest. */
  first?: Date;
  /** Whole seconds from one draw to the next. */
  step: number;
  /** How many draws there are. */
  parts: number;
}

/** The first closing second of a series that leaves its claim three blocks to be registered in. */
export function soonestSeries(chain: Chain, now = Date.now()): Date {
  const from = Math.max(Math.floor((now + lookahead(chain)) / 1000) + 1, 60 * openMinute(chain, now));
  return new Date(1000 * Math.floor(from + (3 * blockTime(chain)) / 1000));
}

/** The first ticket of a series that is to be registered now. Keep it: a call in another minute makes another series. */
export function makeSeries(organiser: Organiser, chain: Chain, terms: Draw & Timetable, now = Date.now()): Ticket {
  const soonest = soonestSeries(chain, now);
  const { name = "", first = soonest, step, parts, ...draw } = terms;
  if (!(first instanceof Date)) throw new TypeError("a closing time is a Date");
  check(first >= soonest, `a series that is registered now can first close at ${soonest.toJSON()}`);
  const minute = openMinute(chain, now);
  const series = { parts, first: (+first - minute * MINUTE) / 1000, step };
  check(Object.values(series).every(Number.isSafeInteger), "a series has a number of draws, at whole seconds");
  const salt = organiser.seriesSalt(chain.hash, minute, name);
  const fields = { ...makeTicketPlan(chain, draw), chain: chain.hash, organiser: organiser.key, salt, series };
  const claim = claimIdOf(chain.hash, termsOf(fields, minute));
  const ticket = codeText({ closes: first, part: 0, chain: chain.hash.slice(0, 8), claim, leaf: "" });
  return readTicket({ ticket, ...fields }).ticket;
}

/** Pads a claim with zeros, and signs it. */
export function signClaim(organiser: Organiser, chain: string, start: Uint8Array): string {
  const claim = concat(start, new Uint8Array(CLAIM_SIZE - start.length));
  return toHex(concat(claim, organiser.signHash(hash("claim", fromHex(chain), claim))));
}

/** The signed claim of a ticket's series, for Client.register. */
export function signSeries(organiser: Organiser, given: Ticket): string {
  const { ticket, place } = readTicket(given);
  check(ticket.series && ticket.organiser === organiser.key, "the ticket is not of a series of this organiser");
  return signClaim(organiser, ticket.chain, termsOf(ticket, minuteOf(place)));
}

/** The ticket at another position of the same series. */
export function ticketAt({ result: _, ...ticket }: Ticket, part: number): Ticket {
  const { series } = ticket;
  check(series, "the ticket is not of a series");
  const exists = Number.isInteger(part) && part >= 0 && part < series.parts;
  check(exists, `the series has the draws 0 to ${series.parts - 1}, and not ${part}`);
  const place = parseCode(ticket.ticket);
  return { ...ticket, ticket: codeText({ ...place, part, closes: closingIn(series, place.claim, part) }) };
}

/** The first ticket of the same series that closes after a time. */
export function nextTicket(ticket: Ticket, after: Date | number = Date.now()): Ticket {
  const since = +after - +parseCode(ticketAt(ticket, 0).ticket).closes;
  return ticketAt(ticket, Math.max(0, Math.floor(since / 1000 / ticket.series!.step) + 1));
}
