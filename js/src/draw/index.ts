// Fair draws from a round, as docs/DRAWS.md defines them.
export { announcedAt, findAnnouncement, minutesAhead } from "./announcement.js";
export { type Entrant, ListError, readTitles } from "./file.js";
export { type Answer, answerOf, find, findList } from "./find.js";
export {
  findHidden,
  type HiddenEntry,
  type HiddenList,
  hideList,
  inspectHiddenList,
  verifyHiddenList,
  verifyHiddenReceipt,
} from "./hidden.js";
export { type Format, guessLayout, type Layout } from "./layout.js";
export { List } from "./list.js";
export type { LottoRules } from "./lotto.js";
export type { Match, Outcome, Result } from "./methods.js";
export { Organiser, type Schedule, soonestClosing } from "./organiser.js";
export {
  commit,
  type Draw,
  drawId,
  type Drum,
  parsePlan,
  type Plan,
  planHash,
  type Range,
  type Registration,
  type Rules,
  type Summary,
} from "./plan.js";
export { type EntryProof, inspectEntry, proveAll, proveEntry, verifyEntry } from "./proof.js";
export {
  checkChain,
  checkList,
  type Entrants,
  inspectReceipt,
  type Receipt,
  run,
  type Trust,
  UnprovenError,
  verifyReceipt,
} from "./receipt.js";
export type { Stratum } from "./strata.js";
export { parseDelay, parseTime } from "./time.js";
