// DRAWS.md, section 4.
import type { Chain } from "../beacon/chain.js";
import { concat, fromHex, hash, toHex, u32, u64, u8 } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { array, boolean, type Document, hex, int, object, parse, quote, type Shape, signed, string } from "../json.js";
import { readClaim } from "../registry/claim.js";
import { MINUTE } from "../registry/id.js";
import { labelOf } from "./label.js";
import { checkLayout, type Layout } from "./layout.js";
import type { List } from "./list.js";
import { ballsOf, checkLotto, lottoOptions, type LottoRules } from "./lotto.js";
import { encodeNumbers } from "./numbers.js";
import { checkStrata, sizeOf, strataOptions, type Stratum, urnsOf } from "./strata.js";
import { MAX, MAX_ENTRANTS, str, unprintable } from "./text.js";

/** What is to be drawn, and from how many. A claim says this much, and no more. */
export interface Rules {
  readonly method: string;
  readonly count?: number;
  readonly alternates?: number;
  readonly seeds?: number;
  /** The only numbers of entrants that may be added to a sample, in rising order. */
  readonly extensions?: readonly number[];
  /** With integers or drums, they are the bets. */
  readonly entrants?: Pick<Summary, "count" | "weight" | "root">;
  readonly range?: Range;
  readonly drums?: readonly Drum[];
  /** A claim has all of it but the prizes. */
  readonly lotto?: LottoRules;
  /** In place of a sample's count. */
  readonly strata?: readonly Stratum[];
  /** A claim has this in place of the strata, and their sum as its count. Only the plan can then give the result. */
  readonly stratified?: true;
  /** Whether a sample may have an entrant more than once. */
  readonly replacement?: boolean;
}

/** What is to be drawn, from whom, and when. It has a registration, or else a round and its due time. */
export interface Plan extends Omit<Rules, "stratified"> {
  readonly version: number;
  readonly title: string;
  readonly chain: string;
  readonly entrants?: Summary;
  readonly round?: number;
  readonly due?: string;
  readonly registration?: Registration;
}

/** The part of a plan that is there only if it is to be registered. It does not show that it was. */
export interface Registration {
  readonly organiser: string;
  readonly name: string;
  /** It keeps the chain's readers from guessing the name and the title. */
  readonly salt: string;
  readonly closes: string;
  readonly wait: number;
  /** How many minutes before the closing time the ID's announcement is, if it has one. */
  readonly ahead?: number;
}

/** What binds a list without showing it. */
export interface Summary extends Layout {
  readonly count: number;
  readonly weight: number;
  readonly root: string;
}

/** The integers from min to max, both included. */
export interface Range {
  readonly min: number;
  readonly max: number;
  readonly distinct: boolean;
}

/** So many integers from a range, whatever the other drums give. */
export interface Drum extends Range {
  readonly count: number;
}

/** An optional value, which is left out rather than written as empty or false. */
export function given<T>(shape: Shape<T>): Shape<T> {
  return (value, where) => {
    if (value === "" || value === false) throw malformed(`${where} must be left out when it is empty or false`);
    return shape(value, where);
  };
}

/** An optional number, which is left out rather than written as 0. */
export const nonZero: Shape<number> = (value, where) => {
  if (value === 0) throw malformed(`${where} must be left out when it is 0`);
  return int(value, where);
};

const givenHash: Shape<string> = (value, where) => {
  if (value === "00".repeat(32)) throw malformed(`${where} must be left out when it is zero`);
  return hex(32)(value, where);
};

/** An array, which is left out rather than written as empty. */
export function filled<T>(item: Shape<T>): Shape<readonly T[]> {
  return (value, where) => {
    const items = array(item)(value, where);
    if (items.length === 0) throw malformed(`${where} must not be empty`);
    return items;
  };
}

const OPTIONAL = [
  "count",
  "alternates",
  "seeds",
  "extensions",
  "entrants",
  "range",
  "drums",
  "lotto",
  "replacement",
  "strata",
] as const;
type Optional = (typeof OPTIONAL)[number];

const lottoFields = object<LottoRules>(
  { bonus: nonZero, system: nonZero, stakes: given(boolean), lines: given(boolean), prizes: filled(string) },
  ["bonus", "system", "stakes", "lines", "prizes"],
);

const lottoShape: Shape<LottoRules> = (value, where) => {
  const lotto = lottoFields(value, where);
  if (Object.keys(lotto).length === 0) throw malformed(`${where} must be left out when it is empty`);
  return lotto;
};

export const planShape = object<Plan>(
  {
    version: int,
    title: string,
    chain: hex(32),
    round: nonZero,
    due: given(string),
    method: string,
    count: nonZero,
    alternates: nonZero,
    seeds: nonZero,
    extensions: filled(int),
    entrants: object<Summary>(
      {
        format: string,
        encoding: given(string),
        separator: given(string),
        name_columns: filled(string),
        weight_column: given(string),
        source: givenHash,
        reading: given(string),
        count: int,
        weight: int,
        root: hex(32),
      },
      ["encoding", "separator", "name_columns", "weight_column", "source", "reading"],
    ),
    range: object<Range>({ min: signed, max: signed, distinct: boolean }),
    drums: filled(object<Drum>({ count: int, min: signed, max: signed, distinct: boolean })),
    lotto: lottoShape,
    strata: filled(object<Stratum>({ name: string, count: int })),
    replacement: given(boolean),
    registration: object<Registration>(
      { organiser: hex(32), name: string, salt: hex(32), closes: string, wait: int, ahead: nonZero },
      ["ahead"],
    ),
  },
  [...OPTIONAL, "round", "due", "registration"],
);

type Fields = { needs: Optional[]; may?: Optional[] };

const METHODS = new Map<string, Fields>([
  ["winners", { needs: ["entrants", "count"], may: ["alternates"] }],
  ["sample", { needs: ["entrants", "count"], may: ["extensions", "replacement"] }],
  ["shuffle", { needs: ["entrants"] }],
  ["bracket", { needs: ["entrants"], may: ["seeds"] }],
  ["integers", { needs: ["range", "count"] }],
  ["drums", { needs: ["drums"], may: ["lotto"] }],
]);

const WITH_STRATA: Fields = { needs: ["entrants", "strata"], may: ["extensions", "replacement"] };

const isTime = (text: string) => /^\d{4}-/.test(text) && new Date(text).toJSON() === text;

/** Whether the result is numbers. The list of such a draw, if it has one, holds the bets. */
export const drawsNumbers = ({ method }: Rules) => method === "integers" || method === "drums";

export function checkPlan(plan: Plan): void {
  const { round, due, registration, entrants } = plan;
  check(plan.version === 1, `the plan is of version ${plan.version}, and only 1 is known`);
  const fault = unprintable(plan.title);
  check(!fault, `the plan's title ${fault}`);
  checkRules(plan, { registered: !!registration });
  if (entrants) checkLayout(entrants);
  check(!entrants || !drawsNumbers(plan) || entrants.format === "text", "a file of bets must be read as text");
  if (registration) {
    check(round === undefined && due === undefined, "a registered plan names no round, since its stamp does");
    checkRegistration(registration);
    encodeNumbers(plan); // which refuses numbers that do not fit in a claim
    return;
  }
  check(round !== undefined && due !== undefined, "a plan needs a registration, or else a round and its due time");
  check(round <= MAX, `there is no round ${round}`);
  check(isTime(due), "the plan's due time is not written as a round's");
}

function checkRegistration({ name, closes, wait, ahead = 0 }: Registration): void {
  const fault = unprintable(name);
  check(!fault, `the draw's name ${fault}`);
  const closing = Date.parse(closes);
  check(isTime(closes) && closing >= 0 && closing % MINUTE === 0, "a closing time is a whole minute, from 1970 on");
  check(wait < 2 ** 32, "the wait is too long");
  check(ahead < 2 ** 21 && ahead <= closing / MINUTE, "an ID is announced less than four years before it closes");
}

export function checkRules(rules: Rules, { registered }: { registered: boolean }): void {
  const { method, alternates = 0, seeds = 0, extensions = [], entrants, range, drums = [], strata } = rules;
  const [count, fields] = [sizeOf(rules), strata && method === "sample" ? WITH_STRATA : METHODS.get(method)];
  check(fields, `the method ${quote(method)} is unknown`);
  const may = [...(fields.may ?? []), ...(registered && drawsNumbers(rules) ? ["entrants"] : [])];
  for (const field of OPTIONAL) {
    if (fields.needs.includes(field)) check(field in rules, `the method ${method} needs ${field}`);
    else check(!(field in rules) || may.includes(field), `the method ${method} takes no ${field}`);
  }
  if (entrants) {
    const { count: n, weight } = entrants;
    const items = strata ? Math.min(weight, 1_000_000) : n;
    const whence = strata ? `from ${weight} items, with strata` : `from ${n} entrants`;
    const [most, source] = rules.replacement ? [1_000_000, "with replacement"] : [items, whence];
    if (strata) checkStrata(strata, weight);
    check(n >= 1 && n <= MAX_ENTRANTS && n <= weight && weight <= MAX, "no list has the plan's count and weight");
    check(method === "winners" || method === "sample" || weight === n, `the method ${method} takes no weights`);
    // An ID may be announced before any ticket is sold, so its raffle draws as many as there are.
    const mayBeUndersold = registered && method === "winners" && count + alternates <= MAX_ENTRANTS;
    const fits = drawsNumbers(rules) || mayBeUndersold || count + alternates <= most;
    check(fits, `${count + alternates} cannot be drawn ${source}`);
    check(method !== "bracket" || seeds + 2 <= n, "a bracket needs at least two entrants who are not seeded");
    check(extensions.length <= 16, "a sample has at most 16 extensions");
    for (const [i, extra] of extensions.entries()) {
      check(extra > (extensions[i - 1] ?? 0), "each extension must be at least 1, and larger than the one before");
      check(count + extra <= most, `${count} and ${extra} more cannot be drawn ${source}`);
    }
  }
  checkDrums(range ? [{ count, ...range }] : drums);
  if (!rules.lotto) return;
  checkLotto(drums, rules.lotto);
  checkDrums(ballsOf(rules)!);
}

function checkDrums(drums: readonly Drum[]): void {
  check(drums.length <= 16, "a plan has at most 16 drums");
  let total = 0;
  for (const { count, min, max, distinct } of drums) {
    total += count;
    check(count >= 1, "each drum needs a count of 1 or more");
    check(total <= 1_000_000, "at most 1,000,000 integers can be drawn");
    check(-MAX <= min && min <= max && max <= MAX && max - min < MAX, "the range is empty or too wide");
    check(!distinct || count <= max - min + 1, `the range does not have ${count} distinct integers`);
  }
}

/** Reads and checks a plan's file. */
export function parsePlan(document: Document): Plan {
  const plan = planShape(parse(document), "plan");
  checkPlan(plan);
  return plan;
}

/** The bytes of a valid plan that go on the chain. */
export function claimBytes(plan: Plan): Uint8Array {
  const { registration, entrants } = plan;
  check(registration, "a plan with no registration has no claim and no ID");
  const { organiser, closes, wait } = registration;
  const label = labelOf(plan);
  const terms = [fromHex(organiser), u32(Date.parse(closes) / MINUTE), u32(wait), label, encodeNumbers(plan)];
  if (!entrants) return concat(...terms, new Uint8Array(32 + 32 + 4 + 8));
  const weight = entrants.weight + +!!plan.strata;
  return concat(...terms, fromHex(entrants.root), layoutHash(entrants), u32(entrants.count), u64(weight));
}

export const layoutHash = (layout: Layout) => hash("draw-layout", str(layout.format), ...layoutOptions(layout).flat());

/** The ID of a plan that has a registration. It fixes all of the plan but its list. */
export const drawId = (plan: Plan): string => readClaim(fromHex(plan.chain), claimBytes(plan)).id;

/** It fixes all of a plan. With no registration, it is what the organiser must publish before the round is due. */
export function planHash(plan: Plan): string {
  if (plan.registration) return readClaim(fromHex(plan.chain), claimBytes(plan)).hash;
  const { entrants = { format: "", count: 0, weight: 0, root: "00".repeat(32) } } = plan;
  const { count = 0, alternates = 0, seeds = 0, extensions = [], range = { min: 0, max: 0, distinct: false } } = plan;
  const parts = [
    [u64(plan.version), str(plan.title), fromHex(plan.chain), u64(plan.round!), str(plan.due!), str(plan.method)],
    [u64(count), u64(alternates), u64(seeds)],
    [extensions.length, ...extensions].map(u64),
    [str(entrants.format), u64(entrants.count), u64(entrants.weight), fromHex(entrants.root)],
    rangeBytes(range),
    ...optionsOf(plan),
  ];
  return toHex(hash("plan", ...parts.flat()));
}

const rangeBytes = ({ min, max, distinct }: Range) => [u64(min), u64(max), u8(+distinct)];

function layoutOptions(layout: Layout): Uint8Array[][] {
  const { encoding, separator, name_columns = [], weight_column, source, reading } = layout;
  const option = (key: string, value?: string) => (value ? [str(key), str(value)] : []);
  return [
    option("encoding", encoding),
    option("separator", separator),
    ...name_columns.map((title) => option("name_column", title)),
    option("weight_column", weight_column),
    source ? [str("source"), u32(32), fromHex(source)] : [],
    option("reading", reading),
  ];
}

/** The fields that count towards the hash only if a plan has them. */
function optionsOf({ entrants, replacement, drums = [], lotto, strata }: Plan): Uint8Array[][] {
  return [
    ...(entrants ? layoutOptions(entrants) : []),
    replacement ? [str("replacement")] : [],
    ...drums.map((drum) => [str("drum"), u64(drum.count), ...rangeBytes(drum)]),
    lotto ? lottoOptions(lotto) : [],
    strataOptions(strata),
  ];
}

/** What an organiser chooses. */
export type Draw = { title?: string } & (
  | { method: "winners"; entrants: List; count: number; alternates?: number }
  | { method: "sample"; entrants: List; count: number; extensions?: readonly number[]; replacement?: boolean }
  | {
      method: "sample";
      entrants: List;
      strata: readonly Stratum[];
      extensions?: readonly number[];
      replacement?: boolean;
    }
  | { method: "shuffle"; entrants: List }
  | { method: "bracket"; entrants: List; seeds?: number }
  | { method: "integers"; count: number; range: { min: number; max: number; distinct?: boolean }; bets?: List }
  | { method: "drums"; drums: readonly Drum[]; lotto?: LottoRules; bets?: List }
);

/** Leaves out the fields that a plan never writes: those that are 0, false or empty. */
export const withoutDefaults = (fields: object): object =>
  Object.fromEntries(Object.entries(fields).filter(([, value]) => ![0, false].includes(value) && value?.length !== 0));

export function makePlan(chain: Chain, draw: Draw, when: Pick<Plan, "round" | "due" | "registration">): Plan {
  type Choices = Draw & { entrants?: List; bets?: List; range?: Range; lotto?: LottoRules };
  const { title = "", bets, entrants = bets, range, lotto = {}, ...numbers } = draw as Choices;
  const game = withoutDefaults(lotto);
  const plan = {
    ...withoutDefaults(numbers),
    version: 1,
    title,
    chain: chain.hash,
    entrants: entrants && { ...entrants.layout, count: entrants.count, weight: entrants.weight, root: entrants.root },
    range: range && { ...range, distinct: range.distinct ?? false },
    lotto: Object.values(game).some(Boolean) ? game : undefined,
    ...when,
  };
  const made = parsePlan(JSON.stringify(plan));
  if (made.strata) urnsOf(made, entrants!); // which refuses a list that does not fit them
  return made;
}

/**
 * Makes a plan with no registration, for a round that is safely in the future. Publish planHash of it before that
 * round is due. Give the newest round too, if you have it: it protects you from a slow clock.
 */
export function commit(chain: Chain, draw: Draw & { round: number }, { now = Date.now(), newest = 0 } = {}): Plan {
  const { round } = draw;
  check(Number.isInteger(round) && round >= 1 && round <= chain.lastRound, `there is no round ${round}`);
  const earliest = Math.max(now, newest > 0 ? +chain.due(newest) : now) + 2 * chain.period + 5000;
  check(
    +chain.due(round) >= earliest,
    `round ${round} is too near; choose ${chain.roundAt(earliest - 1) + 1} or later`,
  );
  return makePlan(chain, draw, { round, due: chain.due(round).toISOString() });
}
