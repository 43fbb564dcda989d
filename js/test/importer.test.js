import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { strFromU8, strToU8, unzipSync, zipSync } from "fflate";
import { inspectEntry, List, proveAll } from "../dist/draw/index.js";
import { layoutHash } from "../dist/draw/plan.js";
import {
  findImport,
  importList,
  isBoundBy,
  Lotto,
  matchImport,
  MAX_BYTES,
  withAnswer,
} from "../dist/importer/index.js";
import { knownBug } from "./known.js";

const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors/imports.json", import.meta.url)));

const claimOf = (layout) => ({ layout: Buffer.from(layoutHash(layout)).toString("hex") });

function rulesOf({ file, layout }, game) {
  const { count, weight, root } = new List(file, layout);
  return { ...game, entrants: { ...layout, count, weight, root } };
}

for (const {
  name,
  text,
  base64,
  answers,
  game,
  error,
  doubts = [],
  left_out = [],
  kept = [],
  hidden = [],
  plain,
  root,
  source: hash,
  reading,
} of vectors) {
  test(`importing ${name}`, async () => {
    const source = { name, bytes: base64 ? Buffer.from(base64, "base64") : Buffer.from(text) };
    if (error) return assert.rejects(importList(source, answers, game), ({ message }) => message.includes(error));
    const got = await importList(source, answers, game);
    const asked = got.doubts.map(({ kind, rows, options }) => [kind, rows, options.map(({ answer }) => answer)]);
    const left = got.leftOut.map(({ kind, row }) => [kind, row]);
    assert.deepEqual([asked, left, got.file && Buffer.from(got.file).toString()], [doubts, left_out, plain]);
    if (!plain) return;
    assert.deepEqual([got.kept.map(({ kind, row }) => [kind, row]), got.hidden], [kept, hidden]);
    const rules = rulesOf(got, game);
    assert.equal(rules.entrants.root, root);
    assert.equal(rules.entrants.source, hash);
    assert.equal(rules.entrants.reading, reading);
    const found = await matchImport(source, rules);
    assert.ok(found && isBoundBy(found, rules), "without its answers, it is not found to give its plan's list");
  });
}

const readings = JSON.parse(readFileSync(new URL("../../docs/vectors/readings.json", import.meta.url)));

const verdictOn = (source, rules, by = rules) =>
  findImport(source, rules, by).then(
    (found) => (isBoundBy(found, by) ? "bound" : "unbound"),
    ({ code }) => ({ invalid: "false", unknown: "unknown" })[code],
  );

for (const { name, base64, answers, game: rules, entrants, given } of readings) {
  const game = rules.method ? rules : {};
  test(`checking ${name}`, async () => {
    const file = (base64) => ({ name, bytes: Buffer.from(base64, "base64") });
    assert.deepEqual(rulesOf(await importList(file(base64), answers, game)).entrants, entrants);
    const { count, weight, root } = entrants;
    for (const { base64, stated, unstated } of given) {
      for (const [reading, want] of [
        [entrants.reading, stated],
        [undefined, unstated],
      ]) {
        const planned = { ...entrants, reading };
        assert.equal(await verdictOn(file(base64), { ...game, entrants: planned }), want, atob(base64));
        // A claim may tell less than its plan, but never the opposite.
        const byClaim = await verdictOn(file(base64), { ...game, entrants: { count, weight, root } }, claimOf(planned));
        assert.ok([want, "unknown"].includes(byClaim), `by its claim it is ${byClaim}: ${atob(base64)}`);
      }
    }
  });
}

test("pasted text is settled by its options, and matches only as long as it is unchanged", async () => {
  const pasted = "Ann\t2\nBo\t3\nYhteensä\t5\n";
  const answers = [{ header: 0 }, { tickets: "2" }, { keep: [3] }, { drop: [3] }].reduce(withAnswer, {});
  const imported = await importList(pasted, answers);
  assert.equal(Buffer.from(imported.file).toString(), "\ufeffname,weight\nAnn,2\nBo,3\n");
  assert.ok(await matchImport(pasted, rulesOf(imported)));
  assert.equal(await matchImport(pasted.replace("Bo", "Cy"), rulesOf(imported)), undefined);
});

test("no file with an entrant who was not drawn is bound by the plan", async () => {
  const drawn = "name,weight\nAmy Oka,2\nBen Silva,1\nCai Wei,2\nDee Levi,1\nEd Novak,2\n";
  for (const base of [drawn, `Club draw\n${drawn}Yhteensä,8\n`]) {
    const rules = rulesOf(await importList(base, { rest: "drop" }));
    const passes = (file) => matchImport(file, rules).then((found) => !!found && isBoundBy(found, rules));
    assert.ok((await passes(base)) && (await passes(drawn)));
    for (const row of ["Zoe,2\n", "Zoe Kim,\n", "amy oka,5\n", "Zoe Kim,8\n", "Zoe Kim,0\n"])
      assert.ok(!(await passes(base + row)) && !(await passes(row + base)), row);
  }
});

test("a released plan is found in its file", async () => {
  const lines = readFileSync(new URL("../../draw/importer/testdata/released.jsonl", import.meta.url), "utf8");
  for (const { name, base64, game, lists } of lines
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line))) {
    for (const entrants of lists) {
      const found = await matchImport({ name, bytes: Buffer.from(base64, "base64") }, { ...game, entrants });
      assert.ok(found && isBoundBy(found, { entrants }), name);
    }
  }
});

/** The plan of a workbook that holds only its list, and that file with a row hidden. */
async function workbooks(answers) {
  const { name, base64 } = vectors.find(({ name }) => name === "a hidden row that counts.xlsx");
  const hidden = { name, bytes: Buffer.from(base64, "base64") };
  const [parts, sheet] = [unzipSync(hidden.bytes), "xl/worksheets/sheet1.xml"];
  parts[sheet] = strToU8(strFromU8(parts[sheet]).replace(' hidden="true"', ""));
  const [own, again] = ["2027-01-01", "2027-01-05"].map((mtime) => ({ name, bytes: zipSync(parts, { mtime }) }));
  const imported = await importList(own, answers);
  const rules = rulesOf(imported);
  const passes = async (file, by) => isBoundBy(await matchImport(file, rules, by), by);
  return { own, again, hidden, layout: imported.layout, rules, passes };
}

test("a workbook with a row hidden since does not pass, unless its plan is of an earlier release", async () => {
  const { own, hidden, layout, rules, passes } = await workbooks();
  for (const by of [rules, claimOf(layout)]) assert.ok(await passes(own, by));
  assert.equal(await passes(hidden, rules), false);
  for (const source of [undefined, "ab".repeat(32)]) {
    const earlier = { ...layout, source, reading: undefined }; // with one, it binds some fuller file
    for (const by of [{ entrants: earlier }, claimOf(earlier)])
      assert.deepEqual([await passes(own, by), await passes(hidden, by)], [true, true]);
  }
});

test(
  "a workbook with a row hidden since does not pass for a claim",
  knownBug("XL1", /it passes/, async () => {
    const { hidden, layout, passes } = await workbooks();
    assert.equal(await passes(hidden, claimOf(layout)), false, "it passes");
  }),
);

test("a workbook that was saved again is not called false, though a row was left out", async () => {
  const { own, again, layout, rules, passes } = await workbooks({ drop: [4] });
  assert.deepEqual([await passes(own, rules), await passes(again, rules)], [true, false]);
  for (const source of [undefined, "ab".repeat(32)])
    assert.equal(await matchImport(again, rules, { entrants: { ...layout, source, reading: undefined } }), undefined);
});

test("cells that share a long text are refused", async () => {
  const parts = unzipSync(Buffer.from(vectors.find(({ name }) => name === "codes.xlsx").base64, "base64"));
  const change = (name, from, to) => (parts[name] = strToU8(strFromU8(parts[name]).replace(from, to)));
  change("xl/sharedStrings.xml", "Zoë", "é" + " terms apply".repeat(2700));
  change("xl/worksheets/sheet1.xml", "</sheetData>", '<row><c t="s"><v>0</v></c></row>'.repeat(30_000) + "$&");
  await assert.rejects(importList({ name: "a.xlsx", bytes: zipSync(parts) }), /256 MiB/);
});

test("a file past a limit is refused", async () => {
  await assert.rejects(importList({ name: "a.csv", bytes: new Uint8Array(MAX_BYTES + 1) }), /128 MiB/);
  await assert.rejects(importList(",".repeat(10_000_001), { separator: "," }), /10,000,000 cells/);
});

test("each bet gets its class", () => {
  for (const { drums, drawn, bets } of JSON.parse(
    readFileSync(new URL("../../docs/vectors/classes.json", import.meta.url)),
  )) {
    for (const [bet, name] of Object.entries(bets))
      assert.equal(new Lotto({ drums }).classOf(bet, { drums: drawn })?.name ?? "", name, bet);
  }
});

test("system bets, stakes and bonus balls win what the vectors say", async () => {
  const games = JSON.parse(readFileSync(new URL("../../docs/vectors/lottos.json", import.meta.url)));
  for (const { drums, lotto, result, bets, prizes } of games) {
    const game = { method: "drums", drums, lotto };
    const [judge, names] = [new Lotto(game), Object.keys(bets)];
    for (const bet of names) {
      const wins = judge
        .winsOf(bet, result)
        .map(({ name, prize = "", count, stake = 0 }) => [name, prize, count, stake]);
      assert.deepEqual(wins, bets[bet], bet);
    }
    const tally = judge.tally(
      names.map((name) => ({ name })),
      result,
    );
    assert.deepEqual(
      tally.prizes.map(({ name, count, stake = 0 }) => [name, count, stake]),
      prizes,
    );
    const { doubts } = await importList([...names, names[0]].join("\n"), {}, game);
    const unread = names.flatMap((bet, i) => (bets[bet].length > 0 ? [] : [i + 1]));
    assert.deepEqual(
      doubts.flatMap(({ rows }) => rows),
      [...unread, names.length + 1],
    );
  }
});

test("every entrant of an imported list gets a sound proof", async () => {
  for (const count of [1, 2, 7, 12, 17]) {
    const names = Array.from({ length: count }, (_, i) => `Zoë-${i}`);
    const imported = await importList(names.join("\n"));
    const terms = {
      version: 1,
      title: "",
      chain: "ab".repeat(32),
      round: 1,
      due: new Date(0).toJSON(),
      method: "shuffle",
    };
    const proofs = [...proveAll(rulesOf(imported, terms), imported.file)];
    assert.deepEqual(
      proofs.map((proof) => inspectEntry(JSON.stringify(proof)).name),
      names,
    );
  }
});

test("tickets that differ only in case are not merged unasked", async () => {
  const source = { name: "a.txt", bytes: Buffer.from("B7 1 2\naX 1 2\naX 3 4\nB7 3 4\nAx 5 6\n") };
  const game = { method: "drums", drums: [{ count: 2, min: 1, max: 9, distinct: true }], lotto: { lines: true } };
  const { doubts } = await importList(source, {}, game);
  assert.equal(doubts.length, 1);
  assert.match(doubts[0].text, /written otherwise on row 2/);
  assert.deepEqual((await importList(source, { keep: [5] }, game)).doubts, []);
});

test("a stratum does not take a longer name unasked", async () => {
  const text = "County,Batch,Ballots\nNorth,1,120\nNorth East,1,85\nSouth West,1,400\n";
  const source = { name: "a.csv", bytes: Buffer.from(text) };
  const game = { method: "sample", strata: ["North", "South West"].map((name) => ({ name, count: 2 })) };
  const answers = { names: ["County", "Batch"], tickets: "Ballots" };
  const { doubts } = await importList(source, answers, game);
  assert.equal(doubts.length, 1);
  assert.match(doubts[0].text, /in the stratum "North"/);
  assert.deepEqual((await importList(source, { ...answers, keep: [3] }, game)).doubts, []);
});
