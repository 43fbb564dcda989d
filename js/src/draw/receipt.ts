// DRAWS.md, section 7.
import { Chain } from "../beacon/chain.js";
import { type Info, infoShape, trustedHash } from "../beacon/genesis.js";
import type { Round } from "../beacon/round.js";
import { fromHex } from "../bytes.js";
import { check, invalid, TallyglassError, within } from "../errors.js";
import {
  anyHex,
  anything,
  array,
  type Document,
  hex,
  object,
  parse,
  quote,
  type Shape,
  signed,
  string,
  unparse,
} from "../json.js";
import { readClaim } from "../registry/claim.js";
import { parseId } from "../registry/id.js";
import type { Stamp } from "../registry/stamp.js";
import { announcedAt, announcementOf } from "./announcement.js";
import { readAlike } from "./layout.js";
import { List } from "./list.js";
import { type Match, type Result, resultOf } from "./methods.js";
import {
  checkPlan,
  claimBytes,
  drawId,
  drawsNumbers,
  filled,
  given,
  nonZero,
  parsePlan,
  type Plan,
  planHash,
  planShape,
} from "./plan.js";
import { urnsOf } from "./strata.js";

/** A draw and all that is needed to check it, but for the list. JSON.stringify gives its file. */
export interface Receipt {
  readonly plan_hash: string;
  readonly plan: Plan;
  /** How many more a sample has than its plan's count. */
  readonly extra?: number;
  readonly result: Result;
  readonly round: Round;
  readonly info: Info;
  /** The handovers that the round and the stamp need, if there are any. */
  readonly lineage?: readonly string[];
  /** It is there exactly if the plan has a registration. */
  readonly stamp?: string;
  /** The stamp which shows that the chain held the ID by its closing time, if it was announced. */
  readonly announcement?: string;
}

/** A list, or its file, which is then read in the plan's layout. */
export type Entrants = List | string | Uint8Array;

/** What a checker knows from somewhere other than the document. */
export interface Trust {
  /** The beacon's hash, from its operators, or a Chain, which is quicker, and knows which committees have retired. */
  readonly chain: string | Chain;
  /** The plan's hash, as it was published before the round. */
  readonly plan?: string;
  /** The draw ID, as it was known before its closing time. It serves in place of the hash. */
  readonly draw?: string;
}

/**
 * For documents that hold no stamp. An ID does not fix the list, so it cannot serve alone here: look it up with `find`,
 * whose answer has the hash.
 */
export type PlanTrust = Trust & { readonly plan: string };

/** A receipt with no fault, which is not shown to be of the plan or the draw that was published. */
export class UnprovenError extends TallyglassError {
  override name = "UnprovenError";

  /** `claimed` must not be shown as a fair draw. */
  constructor(readonly claimed: Receipt) {
    const why = claimed.stamp
      ? `its plan is the only one for the draw ${drawId(claimed.plan)}, but that may not be the published draw`
      : "a plan that is made after the round can give any result";
    super("unproven", `the draw is not shown to be fair: ${why}`);
  }
}

const match: Shape<Match> = (value, where) => {
  const [first, second] = array(anything, 2)(value, where);
  return Object.freeze([string(first, `${where}[0]`), second === null ? null : string(second, `${where}[1]`)]);
};

const names = filled(string);
const FIELDS = ["winners", "alternates", "sample", "order", "bracket", "integers", "drums", "bonus"] as const;
export const resultShape = object<Result>(
  {
    winners: names,
    alternates: names,
    sample: names,
    order: names,
    bracket: filled(match),
    integers: filled(signed),
    drums: filled(array(signed)),
    bonus: filled(signed),
  },
  FIELDS,
);

// The round's shape depends on the chain, so it is kept as text until that is known.
const receiptShape = object<Omit<Receipt, "round"> & { round: string }>(
  {
    plan_hash: hex(32),
    plan: planShape,
    extra: nonZero,
    result: resultShape,
    round: unparse,
    info: infoShape,
    lineage: filled(anyHex),
    stamp: given(anyHex),
    announcement: given(anyHex),
  },
  ["extra", "lineage", "stamp", "announcement"],
);

/** Checks that a plan is for the chain that you trust. Given a Chain, it checks the due time too. */
export function checkChain(plan: Plan, trusted: string | Chain): void {
  if (plan.chain !== hashOf(trusted)) {
    throw new TallyglassError("wrong-chain", `the plan is for another chain, ${plan.chain}`);
  }
  if (!(trusted instanceof Chain) || plan.round === undefined) return;
  check(plan.round <= trusted.lastRound, `there is no round ${plan.round}`);
  const due = trusted.due(plan.round).toISOString();
  check(due === plan.due, `the plan says that its round is due at ${plan.due}, but it is due at ${due}`);
}

const hashOf = (chain: string | Chain) => (chain instanceof Chain ? chain.hash : trustedHash(chain));

/** Checks that a plan is the one that was published, by each of the hash and the ID that is given. */
function checkPublished(plan: Plan, trust: Trust, what: string): void {
  if (trust.plan !== undefined) {
    const hash = planHash(plan);
    check(hash === trustedHash(trust.plan, "plan"), `${what} is of the plan ${hash}, not of the published one`);
  }
  if (trust.draw === undefined) return;
  const published = parseId(trust.draw);
  check(plan.registration, `a draw ID was published, and ${what} is of a plan with no registration`);
  check(drawId(plan) === published, `${what} is of the draw ${drawId(plan)}, not of the published one`);
}

/** The checks of a plan that comes with no stamp. */
export function checkAlone(plan: Plan, trust: PlanTrust, what: string): void {
  check(trust.plan !== undefined, `${what} needs the plan's hash, since an ID does not fix the list`);
  checkPublished(plan, trust, what);
  checkChain(plan, trust.chain);
}

/** A stamp is verified for the ID of its plan. */
function stampToCheck(plan: Plan, stamp?: string) {
  check(!plan.registration || stamp, "a registered plan needs its stamp");
  check(plan.registration || !stamp, "a plan with no registration has no stamp");
  return stamp ? { id: drawId(plan), bytes: fromHex(stamp) } : undefined;
}

function announcementToCheck(plan: Plan, announcement?: string) {
  if (announcement === undefined) return undefined;
  const id = plan.registration && announcementOf(plan.chain, readClaim(fromHex(plan.chain), claimBytes(plan)));
  check(id, "the plan names no announcement, so its receipt has none");
  return { id, bytes: fromHex(announcement) };
}

function checkAnnounced(chain: Chain, stamp: Stamp, announcement: Stamp): void {
  check(
    announcedAt(chain, stamp, announcement),
    "the announcement does not show the ID on the chain by its closing time",
  );
}

/** Checks that a verified round is the plan's, which for a registered plan its verified stamp says. */
function checkRound(plan: Plan, stamp: Stamp | undefined, round: Round, extra: number): void {
  if (stamp) {
    check(stamp.claim, "the stamp does not show that the plan was registered");
    check(stamp.claim.hash === planHash(plan), `the plan that was registered has another list: ${stamp.claim.hash}`);
    check(round.round === stamp.round, `the stamp names round ${stamp.round}, but round ${round.round} was used`);
  } else {
    check(round.round === plan.round, `the plan names round ${plan.round}, but round ${round.round} was used`);
    check(round.due === plan.due, `the plan says that its round is due at ${plan.due}, but it was due at ${round.due}`);
  }
  if (extra === 0) return;
  check(plan.method === "sample", "only a sample can be extended");
  check(plan.extensions, "the plan allows no extension, and one that is chosen after the round could be rigged");
  const allowed = plan.extensions.join(" or ");
  check(plan.extensions.includes(extra), `the plan lets the sample be extended only by ${allowed}, not by ${extra}`);
}

/** Reads a list, and checks that it is the one that a plan was made for. */
export function checkList(plan: Pick<Plan, "entrants" | "strata" | "replacement">, entrants: Entrants): List {
  const planned = plan.entrants;
  check(planned, "the plan has no list");
  const list = entrants instanceof List ? entrants : new List(entrants, planned);
  check(list.format === planned.format, `the list was read as ${list.format}, and the plan's is ${planned.format}`);
  check(readAlike(list.layout, planned), "the list was not read with the plan's encoding, separator and columns");
  check(list.count === planned.count, `the list has ${list.count} entrants, and the plan's had ${planned.count}`);
  check(list.weight === planned.weight, `the list has ${list.weight} tickets, and the plan's had ${planned.weight}`);
  check(
    list.root === planned.root,
    "the list is not the plan's: a name, a weight, another column or the order differs",
  );
  urnsOf(plan, list); // which refuses a list that does not fit the strata
  return list;
}

function listOf(plan: Plan, entrants?: Entrants): List | undefined {
  if (entrants != null) return checkList(plan, entrants); // which refuses it if the plan binds none
  if (drawsNumbers(plan)) return undefined; // the numbers do not depend on the bets
  throw new TypeError(`the method ${plan.method} needs the list of entrants`);
}

/**
 * Makes the draw that a plan describes. A registered plan needs its `stamp`. `extra` is one of a sample's extensions,
 * and leaves its start as it was.
 */
export function run(
  chain: Chain,
  plan: Plan,
  round: Round,
  entrants?: Entrants,
  { extra = 0, stamp, announcement }: { extra?: number; stamp?: Stamp; announcement?: Stamp } = {},
): Receipt {
  if (!Number.isSafeInteger(extra) || extra < 0) throw new TypeError("extra is a whole number from 0 up");
  // These are plain objects, which could have come from anywhere.
  plan = parsePlan(JSON.stringify(plan));
  checkChain(plan, chain.hash);
  round = chain.verifyRound(JSON.stringify(round, (key, value) => (key === "dealers" ? undefined : value)));
  const stamped = stampToCheck(plan, stamp?.bytes);
  stamp = stamped && chain.verifyStamp(stamped.id, stamped.bytes);
  checkRound(plan, stamp, round, extra);
  const dated = announcementToCheck(plan, announcement?.bytes);
  if (dated) checkAnnounced(chain, stamp!, chain.verifyStamp(dated.id, dated.bytes));
  const plan_hash = planHash(plan);
  const result = resultOf(plan, plan_hash, round.randomness, listOf(plan, entrants), extra);
  return {
    plan_hash,
    plan,
    ...(extra > 0 && { extra }),
    result,
    ...proofOf(chain, round, stamp),
    ...(announcement && { announcement: announcement.bytes }),
  };
}

/** @internal The part of a receipt that comes from the beacon. */
export function proofOf(chain: Chain, round: Round, stamp?: Stamp) {
  const lineage = chain.handoversFor(round, stamp);
  return { round, info: chain.info, ...(lineage.length > 0 && { lineage }), ...(stamp && { stamp: stamp.bytes }) };
}

export function checkAllButResult(document: Document, trusted: string | Chain): Receipt {
  const hash = hashOf(trusted);
  const receipt = receiptShape(parse(document), "receipt");
  const { plan, extra = 0, lineage = [] } = receipt;
  checkPlan(plan);
  check(planHash(plan) === receipt.plan_hash, "the plan does not have the hash that the receipt claims");
  checkChain(plan, hash);
  const read = trusted instanceof Chain ? Chain.restore : Chain.verify;
  const own = within("the genesis", () => read(JSON.stringify(receipt.info), hash));
  const chain = trusted instanceof Chain ? trusted : own;
  const stamped = stampToCheck(plan, receipt.stamp);
  const dated = announcementToCheck(plan, receipt.announcement);
  const { round, stamp, earlier } = within("the beacon's proof", () =>
    chain.verifyRoundWith(receipt.round, lineage, stamped, dated),
  );
  checkRound(plan, stamp, round, extra);
  if (earlier) checkAnnounced(chain, stamp!, earlier);
  return Object.freeze({ ...receipt, round });
}

/** Checks all of a receipt that can be checked without the list. That leaves out the result, so it is not returned. */
export function inspectReceipt(document: Document, chain: string | Chain): Omit<Receipt, "result"> {
  const { result: _, ...checked } = checkAllButResult(document, chain);
  return checked;
}

/**
 * Checks a receipt, offline, against the chain and the plan that you trust.
 *
 * A receipt cannot show that its plan was published before its round, or was the only one. A stamp shows both, but
 * only for its own ID, and an organiser can register many. So without the hash or the ID that was published,
 * the best that it can get is an UnprovenError.
 */
export function verifyReceipt(document: Document, trust: Trust, entrants?: Entrants): Receipt {
  const receipt = checkAllButResult(document, trust.chain);
  const { plan, plan_hash, round, extra } = receipt;
  return judge(receipt, resultOf(plan, plan_hash, round.randomness, listOf(plan, entrants), extra), trust);
}

export function checkResult(stated: Result, truth: Result): void {
  for (const field of FIELDS) {
    const [claimed, drawn] = [stated[field] ?? [], truth[field] ?? []];
    for (let i = 0; i < Math.max(claimed.length, drawn.length); i++) {
      if (claimed[i] === drawn[i] || JSON.stringify(claimed[i]) === JSON.stringify(drawn[i])) continue;
      const difference = `the receipt says ${show(claimed[i])}, but the draw gives ${show(drawn[i])}`;
      throw invalid(`${field}, place ${i + 1}: ${difference}`);
    }
  }
}

/** Gives the verdict on a receipt that is sound but for its result, which must be the true one. */
export function judge(receipt: Receipt, truth: Result, trust: Trust): Receipt {
  checkResult(receipt.result, truth);
  if (trust.plan === undefined && trust.draw === undefined) throw new UnprovenError(receipt);
  checkPublished(receipt.plan, trust, "the receipt");
  return receipt;
}

function show(item: string | number | Match | readonly number[] | undefined): string {
  if (typeof item === "object") {
    const [first, second] = item;
    if (typeof first !== "string") return quote(item.join(" "));
    return `${quote(first)} against ${second === null ? "a bye" : quote(String(second))}`;
  }
  return typeof item === "string" ? quote(item) : String(item ?? "nothing");
}
