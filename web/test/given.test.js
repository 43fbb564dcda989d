// A verdict is of what the reader has given, in whatever order, and is red only for what is shown to be false.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { deflateSync } from "node:zlib";
import * as draw from "../../js/dist/draw/index.js";
import { importList } from "../../js/dist/importer/index.js";
import { Client } from "../../js/dist/index.js";
import { knownBug } from "../../js/test/known.js";
import { lastMinute, startDevnet } from "../../js/test/live/devnet.js";
import { answer, catchDownloads, drop, launch, open, removeFiles, sees } from "./browser.js";

const NAMES = ["Amara", "Bruno", "Chen", "Dalia", "Emeka", "Farah"];
const LIST = NAMES.join("\n");
const enter = (page, box, text) => page.fill(box, text).then(() => page.press(box, "Enter"));
const texts = (files) =>
  Object.fromEntries(Object.entries(files).map(([name, it]) => [name, it.length ? it : JSON.stringify(it)]));

describe("what a reader gives", { timeout: 300_000, concurrency: 3 }, () => {
  let browser, net, client, url;
  before(async () => {
    const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
    [browser, net] = await Promise.all([launch(), startDevnet("--members=4", ...quick)]);
    url = net.mirrors[0].url;
    client = await Client.connect(net.chain, [url]);
  });
  after(() => Promise.all([browser?.close(), net?.stop()]));

  async function hold(list, layout = "text", rules = { method: "winners", count: 1 }) {
    const [organiser, entrants] = [draw.Organiser.generate(), new draw.List(list, layout)];
    const plan = organiser.plan(client.chain, { closes: lastMinute(), ...rules, entrants });
    const stamp = await client.register(organiser.sign(plan));
    const round = await client.wait(stamp.round);
    const run = (extra) => draw.run(client.chain, plan, round, entrants, { stamp, extra });
    const [address, packed] = [`${url}/d/${stamp.id}`, deflateSync(JSON.stringify(plan)).toString("base64url")];
    return { id: stamp.id, plan, receipt: run(), run, address, link: `${address}#plan=${packed}&end` };
  }

  test("is green for the large table that an organiser drew from by its last column", async (t) => {
    const row = (i) => `k${i},Buyer ${i},Ely,High Street,p${i},North,some words,b${i}@example.org\n`;
    const table = `Id,Name,Town,Street,Phone,Shop,Note,Email\n${Array.from({ length: 5000 }, (_, i) => row(i)).join("")}`;
    const page = await open(t, browser, url, { script: catchDownloads });
    await page.setInputFiles("#entrants", { name: "sales.csv", mimeType: "text/csv", buffer: Buffer.from(table) });
    await page.check("#column-8");
    await sees(page, "#reading", /names from "Name" \+ "Email"/);
    await page.uncheck("#column-2");
    await sees(page, "#reading", /^5,000 entrants.*names from "Email" and/);
    await page.fill("#title", "Sales");
    await page.click("#register");
    await page.goto(await page.inputValue(".mine [id^=link-]"));
    await client.wait((await client.finalStamp(await page.innerText("#draw-id"))).round);
    await drop(page, { "sales.csv": table });
    await sees(page, "#verdict :is(.good, .bad)", "This draw checks out");
    await sees(page, ".steps", 'names from "Email"');
  });

  test("is green for pasted names with their tickets, once the organiser has said what those are", async (t) => {
    const pasted = 'Ann Lee x3\n"Ben\nSilva"\nCai Wei (2)\nDee Fox\n';
    const page = await open(t, browser, url, { script: catchDownloads });
    await page.fill("#pasted", pasted);
    await page.fill("#title", "Fair");
    await sees(page, ".questions", "number of tickets?");
    await page.click("#register");
    await sees(page, "#planning", "First answer the questions");
    await answer(page, /beside the names, so .Ann Lee x3. gives .Ann Lee. 3/);
    await sees(page, "#reading", /^4 entrants.* 7 /);
    await page.click("#register");
    await page.goto(await page.inputValue(".mine [id^=link-]"));
    await client.wait((await client.finalStamp(await page.innerText("#draw-id"))).round);
    await drop(page, { "pasted.txt": pasted });
    await sees(page, "#files", /pasted\.txt.*(checked|refused)/);
    await sees(page, "#verdict :is(.good, .bad)", "This draw checks out");
    await sees(page, ".steps", "beside");
    await drop(page, { "more.txt": pasted.replace("x3", "x4") });
    await sees(page, "#verdict .bad", /differs.*more\.txt/);
  });

  for (const [what, table, answers, shown, game] of [
    [
      "three name columns",
      "First,Middle,Last\nAnn,B,Lee\nBob,C,Ray\nCy,D,Day\n",
      { header: 1, names: ["1", "2", "3"] },
    ],
    [
      "a dropped row",
      "Name,Tickets\nAnn Lee,2\nStaff Member,1\nBob Ray,3\nCy Day,1\n",
      { tickets: "2", drop: [3] },
      /left out 1 row[^]*Staff Member.*the organiser left it out/,
    ],
    [
      "an entrant who was called the header",
      "Ann Lee,2\nBob Ray,3\nCy Day,1\n",
      { header: 1, names: ["1"], tickets: "2" },
      /took row 1 of your file for the columns’ titles[^]*Ann Lee/,
    ],
    [
      "seeds",
      "Team,Seed\nLions,2\nRay,1\nBears,\nWolves,\n",
      { seed: "2", rest: "keep" },
      /seeds/,
      { method: "bracket" },
    ],
  ])
    test(`is green for a table with ${what}, red once a name differs, and not red by an earlier plan`, async (t) => {
      const { file, layout } = await importList({ name: "a.csv", bytes: Buffer.from(table) }, answers, game);
      const [stated, earlier] = await Promise.all(
        [layout, { ...layout, reading: undefined }].map((layout) => hold(file, layout, game)),
      );
      const page = await open(t, browser, stated.link);
      await drop(page, { "a.csv": table });
      await sees(page, "#verdict :is(.good, .bad)", "This draw checks out");
      if (shown) assert.match(await page.innerText("#check"), shown);
      await drop(page, { "b.csv": table.replace("Ray", "Roy") });
      await sees(page, "#verdict .bad", /A name, a number of tickets or a row differs.*b\.csv/);
      for (const at of [earlier.link, earlier.address, stated.address]) {
        await page.goto(at);
        await removeFiles(page);
        await drop(page, { "a.csv": table });
        await sees(page, "#files", /checked|refused/);
        await sees(page, "#verdict .notice", /This draw checks out|This file cannot be checked/);
      }
    });

  test("is red by the ID alone for pasted names of which one differs", async (t) => {
    const { file, layout } = await importList(LIST);
    const page = await open(t, browser, (await hold(file, layout)).address);
    await drop(page, { "list.txt": LIST });
    await sees(page, "#verdict .good", "This draw checks out");
    await drop(page, { "list.csv": Buffer.from(file).toString().replace("Chen", "Chan") });
    await sees(page, "#verdict .bad", /differs.*list\.csv/);
  });

  const sample = () => hold(LIST, "text", { method: "sample", count: 2, extensions: [1, 3] });

  test("finds an item of an extension, whichever receipt came last", async (t) => {
    const { id, receipt, run, address } = await sample();
    for (const at of [url, address]) {
      const page = await open(t, browser, at);
      if (at === url) await page.fill("#published", id);
      const padded = JSON.stringify(receipt, null, 8);
      for (const [name, it] of Object.entries(texts({ "long.json": run(3), "first.json": padded, "list.txt": LIST })))
        await drop(page, { [name]: it });
      await sees(page, "#verdict .good", "This draw checks out");
      await enter(page, "#entrant", run(3).result.sample[4]);
      await sees(page, ".hits", /drawn/);
      assert.match(await page.innerText(".hits"), /was drawn as number 5/);
    }
  });

  test("has one verdict in every seeded order", async (t) => {
    const { id, plan, receipt, run, address } = await sample();
    const sound = texts({
      "first.json": receipt,
      "longer.json": run(1),
      "longest.json": run(3),
      "plan.json": plan,
      "proofs.json": draw.hideList(plan, LIST),
      "a.json": draw.proveEntry(plan, LIST, "Chen"),
      "b.json": draw.proveEntry(plan, LIST, "Farah"),
    });
    const unsound = texts({
      "round.json": receipt.round,
      "other.txt": `${LIST}\nMallory`,
      "forged.json": { ...receipt, result: { sample: ["Mallory", "Amara"] } },
      "retitled.json": { ...plan, title: "Another" },
    });
    let seed = 11;
    const below = (n) => (seed = (seed * 48271) % 2147483647) % n;
    const shuffled = (items) => items.reduce((all, it) => all.toSpliced(below(all.length + 1), 0, it), []);
    for (const at of [url, address]) {
      const page = await open(t, browser, at);
      if (at === url) await page.fill("#published", id);
      for (const faults of [0, 0, 0, 1, 2, 3]) {
        const set = [
          ["list.txt", LIST],
          ...shuffled(Object.entries(sound)).slice(0, 4),
          ...shuffled(Object.entries(unsound)).slice(0, faults),
        ];
        const [order, seen] = [shuffled(set), new Set()];
        for (const files of [order, order.toReversed(), shuffled(set)]) {
          await removeFiles(page);
          await drop(page, Object.fromEntries(files));
          await sees(page, "#files", /checked|refused/);
          const parts = await page.locator("#verdict, #outcome .report").allInnerTexts();
          seen.add([...parts, ...(await page.locator("#files li").allInnerTexts()).sort()].join("\n"));
        }
        assert.equal(seen.size, 1, [...seen].join("\n\n"));
        if (faults > 0) assert.equal(await page.locator("#verdict .good").count(), 0);
        if (faults > 1 && set.some(([name]) => name === "other.txt")) await sees(page, "#verdict .bad", /./);
      }
    }
  });

  test("is not held to the draw before", async (t) => {
    const other = "Gus\nHal\nIvy";
    const [a, b] = await Promise.all([hold(LIST), hold(other)]);
    const [ofA, ofB] = [texts({ "a.json": a.receipt, "a.txt": LIST }), texts({ "b.json": b.receipt, "b.txt": other })];
    const page = await open(t, browser, url);
    const asksForId = () => sees(page, "#verdict .warn", "Give the draw ID that you had");
    await enter(page, "#published", a.id);
    await sees(page, "#verdict", "Now add the list");
    await page.goBack();
    await drop(page, ofB);
    await asksForId();
    await page.fill("#published", b.id);
    await sees(page, "#verdict .good", "This draw checks out");

    await drop(page, ofA);
    await asksForId();
    await page.fill("#published", a.id);
    await sees(page, "#verdict .good", "This draw checks out");

    await enter(page, "#published", b.id);
    await sees(page, ".linked #verdict .warn", "Now add the list");
    await sees(page, "#files", "Put away, as the files of the draw before: a.json, a.txt");
  });

  test("is red for a receipt that was never matched with an ID of its own, when another is looked up", async (t) => {
    const [announced, rigged] = await Promise.all([hold(LIST), hold(LIST)]);
    const page = await open(t, browser, url);
    await drop(page, texts({ "receipt.json": rigged.receipt, "list.txt": LIST }));
    await sees(page, "#verdict .warn", "not shown to be fair");
    await enter(page, "#published", announced.id);
    await sees(page, ".linked #verdict .bad", "another draw than this ID");
  });

  test("may be a link with a full stop, or a receipt with a byte order mark", async (t) => {
    const { receipt, link } = await hold(LIST);
    const page = await open(t, browser, `${link}.`);
    await drop(page, { "receipt.json": `\ufeff${JSON.stringify(receipt)}`, "list.txt": LIST });
    await sees(page, "#verdict .good", "This draw checks out");
  });

  test("saves every proof of a private list under a name that says so", async (t) => {
    const { link } = await hold(LIST);
    const page = await open(t, browser, link.replace("&end", "&private&end"), { script: catchDownloads });
    await drop(page, { "list.txt": LIST });
    await page.click("#save-entries");
    while (await page.evaluate(() => Object.keys(window.saved).length === 0));
    assert.match(await page.evaluate(() => Object.keys(window.saved)[0]), /keep-private/);
  });

  /** What a visitor gets from the link with the names of a private list of 500. */
  async function visitNamed(t, tickets) {
    const list = `name,weight\n${Array.from({ length: 500 }, (_, i) => `Guest ${i} of 500,${tickets}\n`).join("")}`;
    const { link, receipt } = await hold(list, "csv", { method: "winners", count: 2, alternates: 1 });
    const page = await open(t, browser, link.replace("&end", "&private&end"));
    await drop(page, { "list.csv": list });
    const visitor = await open(t, browser, await page.inputValue("#named-link"));
    await sees(visitor, "#verdict", /drawn/i);
    const text = await visitor.innerText("main");
    const [[first, second], [spare]] = Object.values(receipt.result);
    const fates = [
      `${first} was drawn as winner 1`,
      `${second} was drawn as winner 2`,
      `${spare} was drawn as alternate 1`,
    ];
    assert.ok(
      fates.every((fate) => text.includes(fate)),
      "the link does not name them",
    );
    assert.equal(new Set(text.match(/Guest \d+/g)).size, 3);
  }

  test("names those drawn from a long private list by the link with their names", (t) => visitNamed(t, 1));

  test(
    "names them so if the list has weights",
    knownBug("PH9", /does not name them/, (t) => visitNamed(t, 2)),
  );

  test("is confirmed again once more are to be drawn than it has", async (t) => {
    const page = await open(t, browser, url, { script: catchDownloads, confirms: false });
    await page.fill("#pasted", LIST);
    await sees(page, "#reading", /^6 entrants/);
    await page.fill("#title", "Fair");
    await page.click("#register");
    await page.click("#confirm-list");
    await sees(page, ".mine summary", "Fair");
    await page.fill("#title", "Second fair");
    await page.fill("#count", "30");
    await page.click("#register");
    await sees(page, "#planning", "the last places stay empty");
  });
});
