// All verification happens here, off the page's thread. A worker does one job, and is ended to cancel it.
import { betsByClass } from "./bets.js";
import { provenNow } from "./clock.js";
import { readList } from "./importing.js";
import { allProofs, followDraw, listToSave, proofOfEntry, proofsToSave } from "./linked.js";
import { examine } from "./offline.js";
import { announce, planDraw, planSeries, readAnnounced, readKey, register } from "./organise.js";
import { wholeResult } from "./report.js";
import { follow, followRounds, lookUp } from "./rounds.js";
import { search } from "./search.js";
import { serve } from "./serve.js";
import { followTicket } from "./ticket.js";

const jobs = {
  follow,
  followRounds,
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

serve(jobs);
