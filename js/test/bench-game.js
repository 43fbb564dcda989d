// Times games on one core: node test/bench-game.js
import { sha256 } from "@noble/hashes/sha2.js";
import { Chain } from "tallyglass";
import { Source } from "tallyglass/game";
import { vectors } from "./vectors.js";

const v = vectors("games");
const round = Chain.verify(JSON.stringify(v.info), v.info.chain).verifyRound(JSON.stringify(v.round));
const many = Array.from({ length: 1e6 }, (_, i) => `${i % 977}.${i % 89}`);
const bulk = new Uint8Array(64_000);

for (const [what, call] of Object.entries({
  "1,000 blocks of SHA-256": () => sha256(bulk),
  "a shuffle of 52": (label) => Source.from(round).shuffle(label, 52),
  "a die": (label) => Source.from(round).die(label, 6),
  "20 of 80": (label) => Source.from(round).sample(label, 20, 80),
  "a pick of 4": (label) => Source.from(round).pick(label, [79.4, 15, 5.1, 0.5]),
  "a shuffle of a million": (label) => Source.from(round).shuffle(label, 1e6),
  "a million dice": (label) => Source.from(round).dice(label, 1e6, 6),
  "a million of 2^53 − 1": (label) => Source.from(round).sample(label, 1e6, 2 ** 53 - 1),
  "a pick of a million": (label) => Source.from(round).pick(label, many),
})) {
  let [calls, began] = [0, performance.now()];
  while (performance.now() - began < 1000) call(`table ${calls++}`);
  console.log(`${(((performance.now() - began) * 1000) / calls).toFixed(1).padStart(10)} µs  ${what}`);
}
