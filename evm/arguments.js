// Turns a mirror's documents into the contract's arguments. It checks nothing, since the contract checks everything.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

const { Fp, Fp2 } = bls12_381.fields;

/** @type {(value: number | bigint, bytes: number) => string} */
const number = (value, bytes) => value.toString(16).padStart(2 * bytes, "0");
/** @type {(words: string) => string} */
const text = (words) => bytesToHex(utf8ToBytes(words));
/** @type {(tag: string, hex: string) => string} */
export const tagged = (tag, hex) => bytesToHex(sha256(hexToBytes(text(`tallyglass/v1/${tag}\0`) + hex)));

/**
 * The y of a compressed point of either group, or zeros if its x is on no point.
 * @type {(point: string) => string}
 */
export function yOf(point) {
  const top = BigInt(`0x${point.slice(0, 96)}`);
  const x = Fp.create(BigInt.asUintN(381, top));
  let y;
  try {
    if (point.length === 96) {
      y = [Fp.sqrt(Fp.add(Fp.pow(x, 3n), 4n))];
    } else {
      const cube = Fp2.pow({ c0: Fp.create(BigInt(`0x${point.slice(96)}`)), c1: x }, 3n);
      const { c0, c1 } = Fp2.sqrt(Fp2.add(cube, { c0: 4n, c1: 4n }));
      y = [c1, c0];
    }
  } catch {
    return "0".repeat(point.length);
  }
  const isNamed = (y.find(Boolean) ?? 0n) > Fp.ORDER / 2n === Boolean((top >> 381n) & 1n);
  return y.map((part) => number(isNamed ? part : Fp.neg(part), 48)).join("");
}

/**
 * The arguments of `verify`, from the JSON of /v1/rounds/N.
 * @param {{ round: number, proof: Record<"opening" | "v" | "header" | "certificate", string> & { path: string[] } }} round
 * @returns {[string, string]}
 */
export function ofRound({ round, proof: { opening, v, path, header, certificate } }) {
  const ys = yOf(opening) + yOf(v) + yOf(certificate.slice(-96));
  return [`0x${number(round, 8)}${opening}${v}${path.join("")}${header}${certificate}`, `0x${ys}`];
}

/**
 * The arguments of `follow`, from one of the handovers of /v1/lineage.
 * @type {(handover: string) => [string, string]}
 */
export function ofHandover(handover) {
  let at = 2 * 296;
  /** @type {(bytes: number) => string} */
  const take = (bytes) => handover.slice(at, (at += 2 * bytes)).padEnd(2 * bytes, "0");
  const count = () => parseInt(take(2), 16);
  let ys = yOf(take(count()).slice(-96));
  take(2 * count());
  for (let keys = count(); keys > 0; keys--) ys += yOf(take(98).slice(4));
  return [`0x${handover}`, `0x${ys}`];
}

const KINDS = ["certificate", "link", "dealing", "consensus", "operator"];
const SEAT = [
  ...["encryption_key", "encryption_key_g2", ...KINDS.map((kind) => `${kind}_key`)],
  ...["encryption_proof", ...KINDS.map((kind) => `${kind}_proof`)],
];
const KEYS_AT_ONCE = 95;

/**
 * The constructor's argument, and the argument of each call of `shelve`, from the JSON of /v1/info.
 * @param {{ genesis: Record<string, unknown> & { members: Record<string, string>[] } }} info
 * @returns {{ genesis: unknown[], shelves: string[][] }}
 */
export function ofInfo({ genesis: g }) {
  const keys = g.members.map((member) => member.certificate_key);
  const seats = g.members.map(
    (member) => number(member.name.length, 1) + text(member.name) + number(0, 9) + SEAT.map((f) => member[f]).join(""),
  );
  const points = keys.map((key) => `0x${key}${yOf(key)}`);
  return {
    genesis: [
      ...[g.genesis_unix_ms, g.period_ms, g.rounds_per_epoch, g.cap, g.lookahead_ms, g.timeout_ms, g.blocks_per_term],
      g.form,
      `0x${tagged("certificate-keys", keys.join(""))}`,
      `0x${tagged("members", number(seats.length, 2) + seats.join(""))}`,
    ],
    shelves: Array.from({ length: Math.ceil(points.length / KEYS_AT_ONCE) }, () => points.splice(0, KEYS_AT_ONCE)),
  };
}
