// A chain of any size, with only what the contract reads. Its secret keys are small numbers.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ofInfo, tagged } from "../arguments.js";

const { G1, G2 } = bls12_381;
const hex = (value, bytes) => value.toString(16).padStart(2 * bytes, "0");
const toG1 = (tag, data) =>
  G1.hashToCurve(Buffer.from(data, "hex"), { DST: `tallyglass/v1/${tag}/BLS12381G1_XMD:SHA-256_SSWU_RO_` });
const keyOf = (secret) => G2.Point.BASE.multiplyUnsafe(secret).toHex();
const filler = tagged("filler", "");

export class MadeUp {
  /** Chains that differ only in their shift have the same keys, and other values. */
  constructor(size, rounds, shift = 0) {
    [this.rounds, this.shift] = [rounds, shift];
    this.secrets = Array.from({ length: size }, (_, i) => BigInt(i + 1));
    const members = this.secrets.map((secret) => ({ name: "m", certificate_key: keyOf(secret) }));
    const timing = { genesis_unix_ms: 0, period_ms: 2000, lookahead_ms: 1, timeout_ms: 1, blocks_per_term: 1 };
    this.info = { genesis: { ...timing, rounds_per_epoch: rounds, cap: 1, form: "raw", members } };
    const { genesis } = ofInfo(this.info);
    this.committee = tagged("committee", hex(0, 40) + genesis[8].slice(2) + genesis[9].slice(2));
    const settings = genesis.slice(0, 7).map((setting) => hex(setting, 8));
    this.hash = tagged("chain", this.committee + settings.join("") + Buffer.from("raw").toString("hex"));
  }

  #sign(epoch, next, root) {
    const header = this.hash + hex(epoch, 8) + this.committee + next + filler + root + filler.repeat(4);
    const signers = this.secrets.slice(0, this.secrets.length - Math.floor((this.secrets.length - 1) / 3));
    const bitmap = Buffer.alloc(Math.ceil(this.secrets.length / 8));
    signers.forEach((_, i) => (bitmap[i >> 3] |= 1 << (i & 7)));
    const signature = toG1("certificate", header).multiply(signers.reduce((a, b) => a + b));
    return { header, certificate: bitmap.toString("hex") + signature.toHex() };
  }

  round(round) {
    const secretOf = (number) => BigInt(number + this.shift);
    const [v, opening] = [keyOf(secretOf(round)), toG1("base", "").multiply(secretOf(round)).toHex()];
    const [epoch, path] = [Math.floor((round - 1) / this.rounds), []];
    let level = Array.from({ length: 2 ** Math.ceil(Math.log2(this.rounds)) }, (_, j) => {
      const number = epoch * this.rounds + j + 1;
      return j < this.rounds ? tagged("leaf", hex(number, 8) + keyOf(secretOf(number))) : hex(0, 32);
    });
    for (let j = (round - 1) % this.rounds; level.length > 1; j >>= 1) {
      path.push(level[j ^ 1]);
      level = Array.from({ length: level.length / 2 }, (_, i) => tagged("node", level[2 * i] + level[2 * i + 1]));
    }
    return { round, proof: { v, opening, path, ...this.#sign(epoch, this.committee, level[0]) } };
  }

  /** The handover at an epoch's end, by which some members in a row renew their keys. */
  renew(epoch, count, first = 0) {
    const seats = Array.from({ length: count }, (_, i) => first + i);
    const secrets = this.secrets.map((secret, i) => (seats.includes(i) ? secret + 10_000n : secret));
    const keys = secrets.map(keyOf);
    const keysHash = tagged("certificate-keys", keys.join(""));
    const next = tagged("committee", this.committee + hex(epoch + 1, 8) + keysHash + filler);
    const { header, certificate } = this.#sign(epoch, next, filler);
    [this.secrets, this.committee] = [secrets, next];
    const list = (entry) => hex(count, 2) + seats.map(entry).join("");
    const lists = list((i) => hex(i, 2)) + list((i) => hex(i, 2) + keys[i]);
    return header + hex(certificate.length / 2, 2) + certificate + lists + filler;
  }
}
