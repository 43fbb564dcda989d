// Turns whatever an organiser has into one plain list, as docs/LISTS.md describes.
export { tidy } from "./cells.js";
export type { PrizeClass, Tally, Win } from "./classes.js";
export { type Imported, importList } from "./import.js";
export { Lotto, ticketOf, UNREAD } from "./lotto.js";
export { findImport, isBoundBy, matchImport } from "./match.js";
export {
  type Answers,
  type Doubt,
  type Entry,
  type Game,
  type LeftOut,
  type Option,
  type Source,
  withAnswer,
} from "./reading.js";
export { MAX_BYTES } from "./table.js";
