// The titles that are known. One settles a question only while no other reading is as likely.
import { titleOf } from "./cells.js";

export const NAME =
  /^((full|user|customer|team|player)?names?|(entrant|participant|player|team)s?|nom|nombre|nome|naam|teilnehmer|имя|氏名|名前|姓名)$/;
export const PART = /^((first|given|middle|last|family|sur|fore|vor|nach)name|prénom|apellidos?)$/;
export const TICKETS = /^(weight|tickets|entries|chances|quantity)$/;
export const SEED = /^seed(s|ing)?$/;
export const OTHER = /^(email(address)?|id|ticket)$/;
/** These may as well say what each entrant is. */
export const ROLE = /^((entrant|participant|player|team|ticket|seed)s?|teilnehmer)$/;
/** A list's title may be shaped just like a name. These words only add to what the shapes find. */
export const OCCASION = /\b(raffle|draw|lottery|tombola|giveaway|list|entrants|participants)\b/i;

export const TITLES = [NAME, PART, TICKETS, SEED, OTHER];

export const isTitle = (cell: string) => TITLES.some((known) => known.test(titleOf(cell)));

/** Whether any word of a cell, or all of it, is known. */
export const hasWord = (cell: string, ...known: RegExp[]) =>
  [...cell.split(/[ _/()]/), cell].map(titleOf).some((word) => known.some((pattern) => pattern.test(word)));
