// Tickets of series, batches and slips, as docs/REGISTRY.md defines them. "tallyglass/office" gives out the last two.
export { looksLikeCode, parseCode, type Place } from "../registry/code.js";
export { Chains } from "./chains.js";
export { Checker } from "./checker.js";
export { type TicketAnswer, type TicketQuery, verifyBundle } from "./parts.js";
export { makeSeries, nextTicket, signSeries, soonestSeries, ticketAt, type Timetable } from "./series.js";
export { checkOffer, parseTicket, type Ticket, type TicketPlan, type TicketSlip } from "./ticket.js";
export type { Series } from "./claims.js";
