// All verification happens here, off the page's thread. A worker does one job, and is ended to cancel it.
import { betsByClass } from "./bets.js";
import { provenNow } from "./clock.js";
import { readList } from "./importing.js";
import { allProofs, followDraw, listToSave, proofOfEntry, proofsToSave } from "./linked.js";
import { examine } from "./offline.js";
import { announce, planDraw, planSeries, readAnnounced, readKey, register } from "./organise.js";
import { wholeResult } from "./report.js";
import { follow, lookUp, page } from "./rounds.js";
import { search } from "./search.js";
import { followTicket } from "./ticket.js";

const jobs = {
  follow,
  lookUp,
  examine,
  search,
  wholeResult,
  followDraw,
  followTicket,
  listToSave,
  proofOfEntry,
  proofsToSave,
  allProofs,
  betsByClass,
  announce,
  readAnnounced,
  readKey,
  readList,
  planDraw,
  planSeries,
  register,
  provenNow,
};
export type Jobs = typeof jobs;

onmessage = async ({ data: { job, args, hidden }, ports: [reply] }) => {
  if (!job) return void (page.hidden = hidden);
  try {
    reply.postMessage({ value: await (jobs[job as keyof Jobs] as (...args: unknown[]) => unknown)(...args) });
  } catch (error) {
    reply.postMessage({ error: error instanceof Error ? error.message : String(error) });
  }
};
