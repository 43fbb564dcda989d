import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Chain } from "tallyglass";
import * as draw from "tallyglass/draw";
import { hash, u64 } from "../dist/bytes.js";
import { seedOf } from "../dist/draw/methods.js";
import { Stream } from "../dist/draw/stream.js";
import { skeleton, str, unprintable } from "../dist/draw/text.js";
import { vectors } from "./vectors.js";

const all = vectors("draws");
const named = (part, name) => all[part].find((item) => item.name === name);
const fileOf = (list) => list && (list.file_hex ? Buffer.from(list.file_hex, "hex") : Buffer.from(list.file ?? ""));
const edit = (document, c) => (c.old ? document.replace(c.old, () => c.new ?? "") : document);
const chain = Chain.verify(JSON.stringify(JSON.parse(all.receipts[0].receipt).info), all.chain);

// The specification counts a document of another chain as invalid.
const refusal = (expected) => (error) => {
  assert.equal(error.code === "wrong-chain" ? "invalid" : error.code, expected, error.stack);
  return true;
};

const checks = {
  lists(c) {
    const read = () => new draw.List(fileOf(c), c);
    if (c.guessed) assert.deepEqual(draw.guessLayout(fileOf(c), c.format), c.guessed);
    if (c.error_line) return assert.throws(read, { name: "ListError", line: c.error_line });
    assert.deepEqual([...read()], c.entrants);
    assert.equal(read().root, c.root);
    assert.equal(read().description, c.description);
    assert.equal(read().looksLikeTable, c.table_like ?? false);
    if (c.table_like) assert.throws(() => new draw.List(fileOf(c)), /looks like a table/);
  },
  streams(c) {
    const stream = new Stream(Buffer.from(c.seed, "hex"));
    assert.deepEqual(c.bounds.map(stream.below, stream), c.values);
  },
  receipts(c) {
    const file = fileOf(named("lists", c.list));
    const { plan, round, extra } = draw.verifyReceipt(c.receipt, { chain: all.chain, plan: c.plan_hash }, file);
    assert.throws(() => draw.verifyReceipt(c.receipt, { chain }, file), { name: "UnprovenError", code: "unproven" });
    assert.equal(Buffer.from(seedOf(c.plan_hash, round.randomness)).toString("hex"), c.seed);
    assert.deepEqual(draw.run(chain, plan, round, file, { extra }), JSON.parse(c.receipt));
  },
  proofs(c) {
    const proof = draw.verifyEntry(c.proof, { chain, plan: c.plan_hash });
    const { root, format } = proof.plan.entrants;
    const list = all.lists.find((list) => list.root === root && list.format === format);
    assert.deepEqual(draw.proveEntry(proof.plan, fileOf(list), proof.name), JSON.parse(c.proof));
  },
  bad_plans(c) {
    assert.throws(() => draw.parsePlan(c.plan), refusal(c.error));
  },
  bad_receipts(c) {
    const base = named("receipts", c.base);
    const file = fileOf(named("lists", c.list ?? base.list));
    for (const trusted of c.chain ? [c.chain] : [all.chain, chain]) {
      // A fault in the document is found with no published hash too.
      for (const plan of c.plan_hash ? [c.plan_hash] : [base.plan_hash, undefined]) {
        assert.throws(
          () => draw.verifyReceipt(edit(base.receipt, c), { chain: trusted, plan }, file),
          refusal(c.error),
        );
      }
    }
  },
  bad_proofs(c) {
    const base = named("proofs", c.base);
    const trust = { chain: c.chain ?? all.chain, plan: c.plan_hash ?? base.plan_hash };
    assert.throws(() => draw.verifyEntry(edit(base.proof, c), trust), refusal(c.error));
  },
  hidden_lists(c) {
    const base = named("receipts", c.base);
    const receipt = c.receipt ?? base.receipt;
    const trust = { chain, plan: JSON.parse(receipt).plan_hash };
    const verify = (trust) => draw.verifyHiddenReceipt(receipt, trust, c.file);
    if (c.bad_alone) assert.throws(() => draw.verifyHiddenList(c.file, trust), refusal(c.error));
    else draw.verifyHiddenList(c.file, trust);
    if (c.error) return assert.throws(() => verify(trust), refusal(c.error));
    const { plan, result } = verify(trust);
    assert.throws(() => verify({ chain }), { name: "UnprovenError" });
    assert.throws(() => verify({ chain, plan: all.chain }), { code: "invalid" });
    assert.throws(() => draw.verifyHiddenList(c.file, { ...trust, chain: trust.plan }), { code: "wrong-chain" });
    const list = named("lists", base.list);
    const hidden = draw.hideList(plan, fileOf(list), { onlyDrawn: c.only_drawn && result });
    assert.deepEqual(hidden, JSON.parse(c.file));
    const drawn = Object.values(result).flat();
    for (const [i, { name }] of list.entrants.entries()) {
      assert.equal(draw.findHidden(hidden, name), !c.only_drawn || drawn.includes(name) ? i : "unknown");
    }
    assert.equal(draw.findHidden(hidden, "Mallory"), "unknown");
    // The root fixes no salt, so a file in which all have been changed is still valid.
    const salted = { plan, entries: hidden.entries.map((entry) => ({ ...entry, salt: all.chain })) };
    assert.equal(draw.findHidden(draw.verifyHiddenList(JSON.stringify(salted), trust), drawn[0]), "unknown");
  },
  times(c) {
    if (c.error) assert.throws(() => draw.parseTime(c.name), new RegExp(c.error.replace("+", "\\+")));
    else assert.equal(draw.parseTime(c.name).toISOString(), c.time);
  },
  delays(c) {
    if (c.seconds) assert.equal(draw.parseDelay(c.name), 1000 * c.seconds);
    else assert.throws(() => draw.parseDelay(c.name), /write a delay/);
  },
};

for (const part of Object.keys(all).filter((part) => !["chain", "printable", "skeletons"].includes(part))) {
  describe(part, () => all[part].forEach((c, i) => test(c.name ?? `case ${i}`, () => checks[part](c))));
}

test("every code point is printable or not, and has its skeleton, exactly as in Go", () => {
  const printable = (code) => code <= 0x10ffff && !unprintable(String.fromCodePoint(code));
  const [ranges, skeletons] = [[], []];
  for (let code = 0, first = 0; code <= 0x10ffff; code++) {
    if (!printable(code)) {
      first = code + 1;
      continue;
    }
    skeletons.push(str(skeleton(`x\u0301${String.fromCodePoint(code)}\u0323`)));
    if (!printable(code + 1)) ranges.push(`${first.toString(16)}-${code.toString(16)}`);
  }
  assert.equal(ranges.join(" "), all.printable);
  assert.equal(Buffer.from(hash("skeletons", Buffer.concat(skeletons))).toString("hex"), all.skeletons);
});

test("an engine with an older Unicode gives no verdict, rather than a wrong one", (t) => {
  const { normalize } = String.prototype;
  String.prototype.normalize = function (form) {
    return this.replace(/[^\u{1e030}]+/gu, (known) => normalize.call(known, form));
  };
  t.after(() => (String.prototype.normalize = normalize));
  assert.throws(() => new draw.List("Dana\nDan\u{1e030}"), { name: "Error", message: /too old/ });
  assert.equal(new draw.List("Zoe\nZoë").count, 2);
});

test("a plan is refused for a round less than two periods and 5 s away", () => {
  const dice = { method: "integers", count: 2, range: { min: 1, max: 6 }, round: 100 };
  const now = chain.due(100) - 2 * chain.period - 5000;
  assert.equal(draw.commit(chain, dice, { now }).due, chain.due(100).toISOString());
  assert.throws(() => draw.commit(chain, dice, { now: now + 1 }), /too near; choose 101/);
  assert.throws(() => draw.commit(chain, dice, { now: 0, newest: 99 }), /too near/);
});

test("commit makes the plans of the vectors", () => {
  for (const c of all.receipts) {
    const { plan, plan_hash } = JSON.parse(c.receipt);
    const {
      title,
      round,
      method,
      count,
      alternates = 0,
      seeds,
      range,
      extensions = [],
      drums,
      lotto,
      strata,
      replacement = false,
    } = plan;
    const entrants = c.list && new draw.List(fileOf(named("lists", c.list)), plan.entrants);
    const made = draw.commit(
      chain,
      {
        title,
        round,
        method,
        count,
        alternates,
        seeds,
        range,
        extensions,
        entrants,
        drums,
        lotto,
        strata,
        replacement,
      },
      { now: 0 },
    );
    assert.equal(draw.planHash(made), plan_hash);
  }
});

test("without the list, a result is neither returned nor called valid", () => {
  const { receipt } = named("receipts", "winners");
  assert.equal("result" in draw.inspectReceipt(receipt, chain), false);
  assert.throws(() => draw.verifyReceipt(receipt, { chain }), /needs the list/);
});

test("a list is refused if the plan binds none", () => {
  const { receipt, plan_hash } = named("receipts", "dice");
  const [{ plan, round }, trust] = [JSON.parse(receipt), { chain, plan: plan_hash }];
  draw.verifyReceipt(receipt, trust);
  draw.verifyReceipt(receipt, trust, null); // as plain JavaScript may say that there is none
  for (const bets of ["FRIEND 1 2\n", "", new draw.List("FRIEND 1 2\n")]) {
    assert.throws(() => draw.verifyReceipt(receipt, trust, bets), { code: "invalid" });
    assert.throws(() => draw.run(chain, plan, round, bets), { code: "invalid" });
  }
});

test("run refuses a round that is forged", () => {
  const { plan, round } = JSON.parse(named("receipts", "dice").receipt);
  assert.throws(() => draw.run(chain, plan, { ...round, randomness: "00".repeat(32) }), { code: "invalid" });
});

test("every entrant of a list of any size has a proof", () => {
  for (let n = 1; n <= 18; n++) {
    const entrants = new draw.List(Array.from({ length: n }, (_, i) => `entrant ${i}`).join("\n"));
    const plan = draw.commit(chain, { method: "shuffle", entrants, round: 100 }, { now: 0 });
    for (const { name } of entrants) {
      const proof = JSON.stringify(draw.proveEntry(plan, entrants, name));
      assert.equal(draw.verifyEntry(proof, { chain, plan: draw.planHash(plan) }).name, name);
    }
  }
});

test("a table's titles can be read before its columns are chosen", () => {
  const file = fileOf(named("lists", "German Excel"));
  const layout = draw.guessLayout(file, "csv");
  assert.deepEqual(draw.readTitles(file, layout), ["Nachname", "Vorname", "Lose", "Straße"]);
  assert.throws(() => new draw.List(file, layout), /no column "name"; choose among "Nachname", /);
});

test("a line of 65,536 bytes is too long, and its CR counts", () => {
  const file = (size) => `Ann\n${"Bo".padEnd(size - 1)}\r\n`;
  assert.equal(new draw.List(file(65535)).count, 2);
  assert.throws(() => new draw.List(file(65536)), { line: 2 });
});

test("a plan that lies about its list or its round is refused, though the root is right", () => {
  const { plan, round } = JSON.parse(named("receipts", "weighted winners").receipt);
  const file = fileOf(named("lists", "weighted"));
  const lying = (change) => ({ ...plan, entrants: { ...plan.entrants, ...change } });
  assert.throws(() => draw.run(chain, lying({ count: 8 }), round, file), /has 7 entrants/);
  assert.throws(() => draw.run(chain, lying({ weight: 24 }), round, file), /has 23 tickets/);
  assert.throws(() => draw.run(chain, lying({ format: "text" }), round, new draw.List(file, "csv")), /read as csv/);
  assert.throws(() => draw.run(chain, { ...plan, round: plan.round + 1 }, round, file), /names round/);
  assert.throws(() => draw.proveEntry(plan, file, "Nobody"), /not on the list/);
});

test("a proof is refused for an entry that no list can hold, though it leads to the root", () => {
  const base = JSON.parse(named("proofs", "the only entrant").proof);
  function forge(name, weight) {
    const hidden = hash("name", Buffer.from(base.salt, "hex"), str(name));
    const root = Buffer.from(hash("entrant", hidden, u64(weight))).toString("hex");
    return JSON.stringify({ ...base, name, weight, plan: { ...base.plan, entrants: { ...base.plan.entrants, root } } });
  }
  assert.equal(draw.inspectEntry(forge("Bo", 1)).name, "Bo");
  for (const forged of [
    forge("Bo", 0),
    forge("Bo", 2),
    forge("", 1),
    forge("\u00a0", 1),
    forge("Bo\u200b", 1),
    forge("\x1b[2J", 1),
  ]) {
    assert.throws(() => draw.inspectEntry(forged), /could not be on/);
  }
  const { plan } = JSON.parse(named("receipts", "dice").receipt);
  assert.throws(() => draw.inspectEntry(JSON.stringify({ ...base, plan })), /has no list/);
});

test("a hostile file is refused before all of it is in memory", () => {
  for (const item of ["{}", "[0]"]) {
    const file = `{"entries":[${`${item},`.repeat(1 << 18)}${item}]}`;
    assert.throws(() => draw.inspectHiddenList(file), { code: "malformed", message: /more arrays and objects/ });
  }
});
