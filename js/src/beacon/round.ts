// SPEC.md, section 5.
import { chunks, cut, equal, fromHex, hash, readU64, toHex, u64 } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { anyHex, array, type Fields, hex, int, object, string } from "../json.js";
import type { Steps } from "../steps.js";
import { allOpen } from "./batch.js";
import { h, type Loop, loop, pairs, pointG1, pointG2 } from "./curve.js";
import type { Params } from "./genesis.js";
import { epochTree, HEADER_SIZE, leafHash, readHeader } from "./header.js";
import type { Lineage } from "./lineage.js";
import { Remembered } from "./remember.js";

/** A round, as servers write it. Byte strings are lower-case hexadecimal. */
export interface Round {
  readonly round: number;
  /** When it was due, such as 2027-01-04T15:04:05.000Z. */
  readonly due: string;
  /** The value: 32 bytes. */
  readonly randomness: string;
  readonly proof: Proof;
}

export interface Proof {
  readonly epoch: number;
  readonly opening: string;
  readonly v: string;
  readonly path: readonly string[];
  readonly header: string;
  readonly certificate: string;
}

export const roundFields = ({ depth }: Params): Fields<Round> => ({
  round: int,
  due: string,
  randomness: hex(32),
  proof: object<Proof>({
    epoch: int,
    opening: hex(48),
    v: hex(96),
    path: array(hex(32), depth),
    header: hex(HEADER_SIZE),
    certificate: anyHex,
  }),
});

const loops = new Remembered<Loop>();
const loopOfV = (v: string) => loops.get(v, () => loop(h(), pointG2(fromHex(v), "v")));

/** The parts of an epoch as a seal holds it, in hexadecimal. */
export function splitEpoch(epoch: string, B: number) {
  const vs = epoch.length - 2 * 96 * B;
  return {
    header: epoch.slice(0, 2 * HEADER_SIZE),
    certificate: epoch.slice(2 * HEADER_SIZE, vs),
    vs: epoch.slice(vs),
  };
}

/** Does the two costly parts of a round's check that need no opening. Their results are remembered. */
export function prepareRound(lineage: Lineage, round: number, epoch: string): void {
  const { B } = lineage.params;
  const parts = splitEpoch(epoch, B);
  const header = readHeader(fromHex(parts.header));
  lineage.find(header).certifies(header, fromHex(parts.certificate));
  const at = 2 * 96 * ((round - 1) % B);
  loopOfV(parts.vs.slice(at, at + 2 * 96));
}

/** Step 2, and the three fields that a round's number and opening determine. */
function derive(params: Params, round: number, opening: Uint8Array) {
  check(round >= 1 && round <= params.lastRound, `there is no round ${round}`);
  return {
    due: new Date(params.due(round)).toISOString(),
    randomness: toHex(hash("value", params.chain, u64(round), opening)),
    epoch: params.epochOf(round),
  };
}

export function checkRound(lineage: Lineage, round: Round): void {
  checkSealed(lineage, round);
  checkOpening(lineage.params, round);
}

/** Checks all of a round but its opening. */
export function checkSealed(lineage: Lineage, { round, due, randomness, proof }: Round): void {
  const { params } = lineage;
  const [opening, v, certificate] = [proof.opening, proof.v, proof.certificate].map((text) => fromHex(text));
  const header = readHeader(fromHex(proof.header));
  lineage.find(header).checkSize(certificate);
  const derived = derive(params, round, opening);
  check(header.epoch === derived.epoch && proof.epoch === derived.epoch, "the proof is of another epoch");
  check(due === derived.due, `round ${round} was due at ${derived.due}, not when it says`);
  check(randomness === derived.randomness, "the value is not the one that the proof gives");

  const position = (round - 1) % params.B;
  const root = proof.path
    .map(fromHex)
    .reduce((x, other, k) => hash("node", ...((position >> k) & 1 ? [other, x] : [x, other])), leafHash(round, v));
  check(equal(root, header.root), "the round is not in its header");
  lineage.accept(header, certificate);
}

/** The last step of a round's check, for one whose V is known to be sealed. */
export function checkOpening(params: Params, round: Round): void {
  const what = `the opening of round ${round.round}`;
  const opening = pointG1(fromHex(round.proof.opening), what);
  check(pairs(opening, loopOfV(round.proof.v)), `${what} is not of what was sealed`);
  noteVerified(params, round);
}

/** More would gain nothing, and no more random bytes can be drawn in one call. */
const LARGEST_BATCH = 65536;

/** Whether many rounds pass that step, taken together. If not, checkOpening tells which has failed. */
export function* tryOpenings(params: Params, rounds: readonly Round[]): Steps<boolean> {
  for (let at = 0; at < rounds.length; at += LARGEST_BATCH) {
    if (!(yield* allOpen(rounds.slice(at, at + LARGEST_BATCH).map(({ proof }) => proof)))) return false;
  }
  for (const round of rounds) noteVerified(params, round);
  return true;
}

function noteVerified({ chain }: Params, { round, randomness, proof }: Round): void {
  verified.set(proof, { chain, round, randomness });
}

/** By its proof, which is frozen, and which copies of a round share. */
const verified = new WeakMap<Proof, { chain: Uint8Array; round: number; randomness: string }>();

/** The hash of the chain that verified a round. A type cannot tell a verified round from parsed JSON, so this does. */
export function chainOf(round: Round): Uint8Array {
  const known = verified.get(round?.proof);
  if (known && known.round === round.round && known.randomness === round.randomness) return known.chain;
  throw new TypeError("this needs a round that a Client or Chain.verifyRound has returned");
}

/** Turns the binary form into the usual one, which is still to be checked. */
export function expandRound(params: Params, bytes: Uint8Array): Round {
  const certificateSize = bytes.length - (8 + 48 + 96 + 32 * params.depth + HEADER_SIZE);
  if (certificateSize < 49 || certificateSize > 176) throw malformed(`no binary round has ${bytes.length} bytes`);
  const [number, s, v, path, header, certificate] = cut(bytes, 8, 48, 96, 32 * params.depth, HEADER_SIZE);
  const sealed = { v: toHex(v), path: chunks(path, 32).map(toHex), header: toHex(header) };
  return newRound(params, readU64(number), s, { ...sealed, certificate: toHex(certificate) });
}

/** Takes an epoch as a seal holds it, and returns what builds its rounds from openings, which are still to be checked. */
export function builderOf(params: Params, epoch: string): (round: number, opening: Uint8Array) => Round {
  const { header, certificate, vs } = splitEpoch(epoch, params.B);
  let levels: string[][] | undefined;
  return (round, opening) => {
    levels ??= epochTree(params, params.epochOf(round), chunks(fromHex(vs), 96)).map((level) => level.map(toHex));
    const j = (round - 1) % params.B;
    const path = levels.slice(0, -1).map((level, k) => level[(j >> k) ^ 1]);
    return newRound(params, round, opening, { v: vs.slice(192 * j, 192 * (j + 1)), path, header, certificate });
  };
}

function newRound(params: Params, round: number, opening: Uint8Array, sealed: Omit<Proof, "epoch" | "opening">): Round {
  const { due, randomness, epoch } = derive(params, round, opening);
  const proof = Object.freeze({ epoch, opening: toHex(opening), ...sealed, path: Object.freeze(sealed.path) });
  return Object.freeze({ round, due, randomness, proof });
}
