// DRAWS.md, section 9.
import { fromHex, hash, toHex, u64 } from "../bytes.js";
import { check } from "../errors.js";
import { array, type Document, hex, int, object, parse, quote } from "../json.js";
import { type Result, resultOf } from "./methods.js";
import { checkPlan, type Plan, planHash, planShape } from "./plan.js";
import {
  checkAllButResult,
  checkAlone,
  checkList,
  type Entrants,
  judge,
  type PlanTrust,
  type Receipt,
  type Trust,
} from "./receipt.js";
import { skeleton, str, unprintable } from "./text.js";

/**
 * A plan's list with a hash in place of each name: one file of proofs for everybody. With it, entrants find their own
 * entries, and anybody checks a receipt. It cannot show that the other entries are honest. JSON.stringify gives its file.
 */
export interface HiddenList {
  readonly plan: Plan;
  readonly entries: readonly HiddenEntry[];
}

export interface HiddenEntry {
  readonly weight: number;
  /** Of the salt and the name. */
  readonly hash: string;
  /** With it, anybody can test a guess at the name. */
  readonly salt?: string;
}

const hiddenShape = object<HiddenList>({
  plan: planShape,
  entries: array(object<HiddenEntry>({ weight: int, hash: hex(32), salt: hex(32) }, ["salt"])),
});

const PARTS = ["winners", "alternates", "sample"] as const;

const hideName = (salt: string, name: string) => toHex(hash("name", fromHex(salt), str(name)));
const isNamed = (entry: HiddenEntry, name: string) => !!entry.salt && hideName(entry.salt, name) === entry.hash;

function checkHideable({ method, entrants, strata }: Plan): void {
  check(!strata, "a sample with strata depends on the names, so it cannot keep its list hidden");
  check(method === "winners" || method === "sample", "only a draw of winners or a sample can keep its list hidden");
  check(entrants!.count <= 1_000_000, "a hidden list holds at most 1,000,000 entrants");
}

/**
 * Hides a plan's list. Whoever guesses a name can look it up in the file, unless you give the result as `onlyDrawn`.
 * Entrants who were not drawn then need a proof of entry each.
 */
export function hideList(plan: Plan, entrants: Entrants, { onlyDrawn }: { onlyDrawn?: Result } = {}): HiddenList {
  checkHideable(plan);
  const list = checkList(plan, entrants);
  const drawn = onlyDrawn && new Set(PARTS.flatMap((part) => onlyDrawn[part] ?? []));
  const entries = Array.from(list, ({ name, weight }, position) => {
    const salt = list.saltAt(position);
    return { weight, hash: hideName(salt, name), ...((!drawn || drawn.has(name)) && { salt }) };
  });
  return { plan, entries };
}

/** Checks a hidden list against the plan inside it. That means nothing until its hash is seen to be the published one. */
export function inspectHiddenList(document: Document): HiddenList {
  const hidden = hiddenShape(parse(document), "hidden list");
  const { plan, entries } = hidden;
  checkPlan(plan);
  checkHideable(plan);
  const differs = "the hidden list is not the plan's: an entry, a weight or the order differs";
  check(entries.length === plan.entrants!.count, differs);
  let left = plan.entrants!.weight;
  let level = entries.map((entry) => {
    check(entry.weight >= 1 && entry.weight <= left, differs);
    left -= entry.weight;
    return hash("entrant", fromHex(entry.hash), u64(entry.weight));
  });
  while (level.length > 1) {
    level = level.flatMap((node, i, all) =>
      i % 2 ? [] : [all[i + 1] ? hash("entrant-node", node, all[i + 1]) : node],
    );
  }
  check(left === 0 && toHex(level[0]) === plan.entrants!.root, differs);
  return hidden;
}

/** Checks a hidden list against the plan's published hash, and the chain. */
export function verifyHiddenList(document: Document, trust: PlanTrust): HiddenList {
  const hidden = inspectHiddenList(document);
  checkAlone(hidden.plan, trust, "the hidden list");
  return hidden;
}

/**
 * The position of exactly this name, from 0, or else "unknown". A hidden list never shows that a name is absent: the plan
 * fixes no salt, so whoever passes the file on can change one, or leave it out.
 */
export function findHidden({ entries }: HiddenList, name: string): number | "unknown" {
  const positions = [...entries.keys()].filter((i) => isNamed(entries[i], name));
  check(positions.length <= 1, `${quote(name)} is on the list more than once`);
  return positions[0] ?? "unknown";
}

/** @internal The result for a verified value of the plan's round, with each position, from 0, in place of its name. */
export function drawPositions({ plan, entries }: HiddenList, randomness: string, extra = 0): Result {
  const numbered = { ...plan.entrants!, nameAt: String, weightAt: (position: number) => entries[position].weight };
  return resultOf(plan, planHash(plan), randomness, numbered, extra);
}

/** verifyReceipt, with the file of a hidden list in place of the list. */
export function verifyHiddenReceipt(document: Document, trust: Trust, hiddenList: Document): Receipt {
  const receipt = checkAllButResult(document, trust.chain);
  const { plan, entries } = inspectHiddenList(hiddenList);
  check(planHash(plan) === receipt.plan_hash, `the hidden list is for another plan, ${planHash(plan)}`);
  const drawn = drawPositions({ plan, entries }, receipt.round.randomness, receipt.extra);
  const positions = new Map<string, string>();
  const nameOf = (position: string, name = "") => {
    const shown = !unprintable(name) && name.trim() !== "" && isNamed(entries[Number(position)], name);
    check(shown, `entry ${Number(position) + 1} was drawn, and is not shown to be ${quote(name)}`);
    check((positions.get(skeleton(name)) ?? position) === position, `${quote(name)} is on the list more than once`);
    positions.set(skeleton(name), position);
    return name;
  };
  const named = PARTS.map((part) => [part, drawn[part]?.map((at, i) => nameOf(at, receipt.result[part]?.[i]))]);
  return judge(receipt, Object.fromEntries(named), trust);
}
