import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { describe, test } from "node:test";
import { Chain } from "tallyglass";
import { checkAsMembersDo } from "./requests.js";
import { chainFor, chainNamed, text, vectors } from "./vectors.js";

const bytes = (hex) => Buffer.from(hex, "hex");
// A genesis is held to the hash that it claims, so that each case meets the check that it is about.
const claimed = (input) => /"chain"\s*:\s*"([0-9a-f]{64})"/.exec(input)?.[1] ?? "00".repeat(32);

const verifiers = {
  genesis: (c) => Chain.verify(c.input, claimed(c.input)).hash,
  round: (c) => chainFor(c).verifyRound(Buffer.from(c.input)).randomness,
  "round-binary": (c) => chainFor(c).verifyBinaryRound(bytes(c.input)).randomness,
  transcript: (c) => chainFor(c).verifyTranscript(c.input).randomness,
  shares: (c) => void chainFor(c).verifyShares(c.input, c.header),
  seal: (c) => void chainFor(c).verifySeal(c.input),
  "seal-binary": (c) => void chainFor(c).verifyBinarySeal(bytes(c.input)),
  tile: (c) => chainFor(c).verifyTile(bytes(c.input)).rounds.at(-1).randomness,
  lineage: (c) => {
    const chain = chainFor(c);
    chain.extend(c.input);
    return chain.progress.committee;
  },
  changes: (c) => checkAsMembersDo(chainFor(c), c.height, bytes(c.input)),
};

// SPEC.md, section 3, lets a genesis with a version be refused under either class.
const refusalOf = (c) => (c.name === "keys with a version" ? "malformed" : c.expect);

for (const [file, verify] of Object.entries(verifiers)) {
  describe(file, () => {
    for (const c of vectors(file)) {
      test(c.name, () => {
        if (c.expect === "valid") assert.equal(verify(c), c.result);
        else assert.throws(() => verify(c), { name: "TallyglassError", code: refusalOf(c) });
      });
    }
  });
}

test("no file of vectors goes untested", () => {
  const files = readdirSync(new URL("../../docs/vectors", import.meta.url)).filter((name) => name.endsWith(".json"));
  const elsewhere = [
    "announcements",
    "classes",
    "draws",
    "games",
    "imports",
    "lock",
    "lottos",
    "postmark",
    "postmarked",
    "readings",
    "receipt-lineage",
    "registry",
    "steps",
    "tickets",
  ];
  assert.deepEqual(files.sort(), [...Object.keys(verifiers), ...elsewhere].map((name) => `${name}.json`).sort());
});

test("a verified document is written back as servers write it", () => {
  const { chain, input } = vectors("transcript")[0];
  assert.equal(JSON.stringify(chainNamed(chain).verifyTranscript(input)) + "\n", input);
  assert.equal(JSON.stringify(chainNamed(chain).info) + "\n", text(`chains/${chain}`));
});

test("a seal is frozen in either form", () => {
  const [json, binary] = [vectors("seal")[0], vectors("seal-binary")[0]];
  const seals = [
    chainNamed(json.chain).verifySeal(json.input),
    chainNamed(binary.chain).verifyBinarySeal(bytes(binary.input)),
  ];
  assert.ok(seals.every((seal) => Object.isFrozen(seal) && Object.isFrozen(seal.epochs)));
});

test("a genesis is held to the trusted hash, even when restored", () => {
  const [info, { hash }] = [text("chains/n4"), chainNamed("n4")];
  for (const read of [Chain.verify, Chain.restore]) {
    assert.equal(read(info, hash.toUpperCase()).hash, hash);
    assert.throws(() => read(text("chains/n7"), hash), { code: "wrong-chain" });
    assert.throws(() => read(info.replace('"period_ms":2000', '"period_ms":2001'), hash), { code: "invalid" });
    assert.throws(() => read(info), TypeError);
  }
});

test("rounds and times convert both ways", () => {
  const chain = chainNamed("n4");
  assert.equal(chain.due(3).toISOString(), "2027-01-01T00:00:06.000Z");
  assert.deepEqual([chain.due(3) - 1, chain.due(3), chain.due(1) - 1, 0].map(chain.roundAt, chain), [2, 3, 0, 0]);
  assert.equal(chain.due(chain.lastRound).toISOString(), "9999-12-31T23:59:58.000Z");
});

test("a damaged round is refused, and never with another kind of error", () => {
  const { chain, input } = vectors("round").find((c) => c.expect === "valid" && c.chain === "n13");
  const refuse = (damaged) => assert.throws(() => chainNamed(chain).verifyRound(damaged), { name: "TallyglassError" });
  for (let at = 0; at < input.length - 1; at += at < 150 ? 1 : 7) {
    const flipped = Buffer.from(input);
    flipped[at] ^= 1 << (at % 8);
    refuse(flipped);
    refuse(input.slice(0, at));
  }
  refuse("[".repeat(100_000));
  refuse(input.replace("{", '{"__proto__":{},'));
  refuse(input.replace(/\d+/, "9".repeat(400)));
});

test("commitments that are sound, but not the header's, are refused", () => {
  const { chain, input, header } = vectors("shares")[0];
  const other = header.slice(0, 2 * 168) + "00".repeat(32) + header.slice(2 * 200);
  assert.throws(() => chainNamed(chain).verifyShares(input, other), /the commitments are not the header's/);
});

test("a chain that has prepared every round gives the same verdicts", () => {
  for (const c of vectors("round")) {
    const chain = chainFor(c);
    const { cap, rounds_per_epoch } = chain.info.genesis;
    const usable = (seal) => seal.expect === "valid" && seal.chain === c.chain && (seal.known ?? 0) <= (c.known ?? 0);
    for (const { input } of vectors("seal").filter(usable)) {
      for (let round = 1; round <= cap * rounds_per_epoch; round++) chain.prepareRound(round, JSON.parse(input));
    }
    if (c.expect === "valid") assert.equal(chain.verifyRound(c.input).randomness, c.result);
    else assert.throws(() => chain.verifyRound(c.input), { code: c.expect }, c.name);
  }
});

test("preparing a round looks at that round's V, and no other", () => {
  const c = vectors("seal").find((c) => c.expect === "valid" && chainNamed(c.chain).info.genesis.rounds_per_epoch > 1);
  const [chain, seal] = [chainNamed(c.chain), JSON.parse(c.input)];
  const last = chain.info.genesis.rounds_per_epoch * chain.info.genesis.cap;
  seal.epochs.push(seal.epochs.pop().slice(0, -192) + "00".repeat(96));
  chain.prepareRound(last - 1, seal);
  assert.throws(() => chain.prepareRound(last, seal), /v is not a point/);
});

test("a tile's rounds and seals pass by themselves, and a forged opening is named", () => {
  const c = vectors("tile").find(({ name }) => name === "three handovers");
  const { number, rounds, seals } = chainFor(c).verifyTile(bytes(c.input));
  assert.deepEqual([number, rounds.length, seals.length], [0, 120, 30]);
  const other = chainFor(c);
  for (const i of [0, 1, 12, 119]) assert.equal(other.verifyRound(JSON.stringify(rounds[i])).round, i + 1);
  for (const i of [0, 2, 29]) other.verifySeal(JSON.stringify(seals[i]));
  const forged = vectors("tile").find(({ name }) => name.startsWith("two openings"));
  assert.throws(() => chainFor(forged).verifyTile(bytes(forged.input)), /the opening of round 71 /);
});
