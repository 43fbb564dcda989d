// DRAWS.md, section 8.
import { fromHex, hash, toHex, u64 } from "../bytes.js";
import { check } from "../errors.js";
import { array, type Document, hex, int, object, parse, quote, string } from "../json.js";
import { checkPlan, type Plan, planShape } from "./plan.js";
import { checkAlone, checkList, type Entrants, type PlanTrust } from "./receipt.js";
import { str, unprintable } from "./text.js";

/** Shows one entrant that a plan's list has them, and names nobody else. JSON.stringify gives its file. */
export interface EntryProof {
  readonly plan: Plan;
  readonly position: number;
  readonly name: string;
  readonly weight: number;
  readonly salt: string;
  readonly path: readonly string[];
}

const proofShape = object<EntryProof>({
  plan: planShape,
  position: int,
  name: string,
  weight: int,
  salt: hex(32),
  path: array(hex(32)),
});

export function proveEntry(plan: Plan, entrants: Entrants, name: string): EntryProof {
  const list = checkList(plan, entrants);
  const position = list.indexOf(name);
  check(position >= 0, `${quote(name)} is not on the list`);
  const { salt, path } = list.branch(position);
  return { plan, position, name, weight: list.weightAt(position), salt, path };
}

/** Every entrant's proof, in the list's order. It hashes the list once, where proveEntry does so for each. */
export function* proveAll(plan: Plan, entrants: Entrants): Generator<EntryProof> {
  const list = checkList(plan, entrants);
  const levels: string[][] = [];
  let level = Array.from(list, (entrant, position) => leafOf({ ...entrant, salt: list.saltAt(position) }));
  while (level.length > 1) {
    levels.push(level.map((node) => toHex(node)));
    level = level.flatMap((node, i, all) =>
      i % 2 ? [] : [all[i + 1] ? hash("entrant-node", node, all[i + 1]) : node],
    );
  }
  for (let position = 0; position < list.count; position++) {
    const path = levels.map((nodes, height) => nodes[(position >> height) ^ 1]).filter(Boolean);
    yield {
      name: list.nameAt(position),
      position,
      weight: list.weightAt(position),
      salt: list.saltAt(position),
      path,
      plan,
    };
  }
}

const leafOf = ({ name, weight, salt }: Pick<EntryProof, "name" | "weight" | "salt">) =>
  hash("entrant", hash("name", fromHex(salt), str(name)), u64(weight));

/** Checks a proof of entry against the plan's published hash, and the chain: the organiser could rig any other. */
export function verifyEntry(document: Document, trust: PlanTrust): EntryProof {
  const proof = inspectEntry(document);
  checkAlone(proof.plan, trust, "the proof");
  return proof;
}

/** Checks a proof against the plan inside it. That means nothing until the plan's hash is seen to be the published one. */
export function inspectEntry(document: Document): EntryProof {
  const proof = proofShape(parse(document), "proof");
  const { plan, position, name, weight } = proof;
  checkPlan(plan);
  check(plan.entrants, "the plan has no list");
  check(name.trim() !== "" && !unprintable(name), "the name could not be on a list");
  // Each other entrant has a ticket. So if a look-up draws with equal chances, no proof can promise more than one.
  const most = plan.entrants.weight - plan.entrants.count + 1;
  check(weight >= 1 && weight <= most, "the weight could not be on the plan's list");
  check(position < plan.entrants.count, "the position is past the end of the list");

  const path = proof.path.map(fromHex);
  let node = leafOf(proof);
  for (let i = position, m = plan.entrants.count; m > 1; i >>= 1, m = Math.ceil(m / 2)) {
    if (i % 2 === 0 && i + 1 === m) continue;
    const other = path.shift();
    check(other, "the path is too short");
    node = i % 2 ? hash("entrant-node", other, node) : hash("entrant-node", node, other);
  }
  check(path.length === 0, "the path is too long");
  check(toHex(node) === plan.entrants.root, "the plan's list does not have this name and weight at this position");
  return proof;
}
