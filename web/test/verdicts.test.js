// Green means proved, and red means disproved, whatever a link, a name or a retired committee's keys can do.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, before, describe, test } from "node:test";
import { deflateSync } from "node:zlib";
import * as draw from "../../js/dist/draw/index.js";
import { importList } from "../../js/dist/importer/index.js";
import { Client } from "../../js/dist/index.js";
import { knownBug } from "../../js/test/known.js";
import { lastMinute, startDevnet } from "../../js/test/live/devnet.js";
import {
  assertNothingIsGreen,
  catchDownloads,
  drop,
  inspect,
  launch,
  launchFirefox,
  open,
  removeFiles,
  sayIdWasInTime,
  sees,
  startLiar,
} from "./browser.js";

const NAMES = ["Amara", "Bruno", "Chen", "Dalia"];
const SAVED_COPY = new URL("../index.html", import.meta.url).href;
const enter = (page, box, text) => page.fill(box, text).then(() => page.press(box, "Enter"));

let browser;
before(async () => (browser = await launch()));
after(() => browser?.close());

describe("a verdict", { timeout: 300_000, concurrency: 4 }, () => {
  let net, client, url;
  before(async () => {
    const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
    net = await startDevnet("--members=4", ...quick);
    url = net.mirrors[0].url;
    client = await Client.connect(net.chain, [url]);
  });
  after(() => net?.stop());

  /** Holds a draw of one winner. `linkWith` gives its link, with a list or a file of proofs. */
  async function hold(list, format = "text", rules = { method: "winners", count: 1 }) {
    const [organiser, entrants] = [draw.Organiser.generate(), new draw.List(list, format)];
    const plan = organiser.plan(client.chain, { closes: lastMinute(), ...rules, entrants });
    const stamp = await client.register(organiser.sign(plan));
    const receipt = draw.run(client.chain, plan, await client.wait(stamp.round), entrants, { stamp });
    const pack = (text) => deflateSync(text).toString("base64url");
    const address = `${url}/d/${stamp.id}`;
    const linkWith = (file) => `${address}#plan=${pack(JSON.stringify(plan))}&file=${pack(file)}&end`;
    return { plan, receipt, winner: receipt.result.winners?.[0], address, linkWith };
  }

  test("is not green for a hash that only the page's address gave", async (t) => {
    const [round, entrants] = [await client.get(1), new draw.List(NAMES.join("\n"))];
    const late = draw.commit(client.chain, { method: "winners", count: 1, entrants, round: 1 }, { now: 0 });
    const receipt = draw.run(client.chain, late, round, entrants);
    const page = await open(t, browser, `${url}/d/${receipt.plan_hash}`);
    await drop(page, { "receipt.json": JSON.stringify(receipt), "list.txt": NAMES.join("\n") });
    await sees(page, "#outcome .winners", receipt.result.winners[0]);
    await assertNothingIsGreen(page);
  });

  test("does not tell a winner whose salt was changed that she is absent", async (t) => {
    const { plan, winner, linkWith } = await hold(NAMES.join("\n"));
    const proofs = draw.hideList(plan, NAMES.join("\n"));
    proofs.entries[NAMES.indexOf(winner)].salt = "00".repeat(32);
    const page = await open(t, browser, linkWith(JSON.stringify(proofs)));
    await sees(page, "#verdict .good", "This draw checks out");
    await enter(page, "#entrant", winner);
    await sees(page, ".hits", winner);
    assert.match(await page.innerText(".hits"), /does not find.*cannot show that somebody is absent/);
  });

  test(
    "is not green for a file of proofs whose salt was changed",
    knownBug("PG13", /passes/, async (t) => {
      const { plan, linkWith } = await hold(NAMES.join("\n"));
      const proofs = draw.hideList(plan, NAMES.join("\n"));
      proofs.entries[0].salt = proofs.entries[0].salt.split("").reverse().join("");
      const page = await open(t, browser, linkWith(JSON.stringify(proofs)));
      assert.match(await page.locator("#verdict :is(.good, .bad)").getAttribute("class"), /bad/, "the file passes");
    }),
  );

  test("is not red for receipts that are too large to read", async (t) => {
    const { plan } = await hold(NAMES.join("\n"));
    const page = await open(t, browser, url);
    await page.evaluate((text) => {
      const dataTransfer = new DataTransfer();
      dataTransfer.items.add(new File([text], "plan.json"));
      const lines = new Blob([`${text}\n`.repeat(Math.ceil(1e6 / text.length))]);
      dataTransfer.items.add(new File(Array(540).fill(lines), "receipts.jsonl"));
      document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
    }, JSON.stringify(plan));
    await sees(page, "#verdict", "more than this page can read");
    assert.equal(await page.locator("#verdict .bad").count(), 0);
  });

  test("is printed with the ID on each sheet of a bracket of long names", async (t) => {
    const teams = Array.from({ length: 64 }, (_, i) => `Northumberland Wanderers Athletic Reserves ${i}`);
    const { plan, linkWith } = await hold(teams.join("\n"), "text", { method: "bracket", title: "County cup" });
    const page = await open(t, browser, linkWith(teams.join("\n")));
    await sees(page, "#verdict .good", "This draw checks out");
    const input = await page.pdf({ format: "Letter" });
    const sheets = execFileSync("pdftotext", ["-layout", "-", "-"], { input, encoding: "utf8" }).split("\f");
    const ofBracket = sheets.slice(
      sheets.findIndex((sheet) => sheet.includes("Bracket")),
      -1,
    );
    assert.ok(ofBracket.length > 1);
    for (const sheet of ofBracket) assert.match(sheet, new RegExp(`Bracket.*County cup ${draw.drawId(plan)}`));
  });

  test("names a private draw's winner to its organiser, from the list that the browser holds", async (t) => {
    const page = await open(t, browser, url, { script: catchDownloads });
    await page.setInputFiles("#entrants", file("list.txt", NAMES.join("\n")));
    await page.fill("#title", "Clinic");
    await page.selectOption("#privacy", "private");
    await page.click("#register");
    await page.goto(await page.inputValue(".mine [id^=link-]"));
    await client.wait((await client.finalStamp(await page.innerText("#draw-id"))).round);
    await sees(page, "#outcome .winners", "Entry");
    await page.click("#held-list");
    await sees(page, "#outcome .winners", new RegExp(NAMES.join("|")));
  });

  test("is not made red by names that begin as documents do", async (t) => {
    const list = ['{"entries":[', '{"result":', '{"position":', '{"method":', ...NAMES].join("\n");
    const { address, linkWith } = await hold(list);
    const colour = (page) => page.locator("#verdict :is(.good, .bad)").getAttribute("class");
    assert.match(await colour(await open(t, browser, linkWith(list))), /good/, "with the list in the link");
    const page = await open(t, browser, address);
    await drop(page, { "list.txt": list });
    assert.match(await colour(page), /good/, "with the list as a file");
  });

  test("is not made red by the name of a list's file", async (t) => {
    const list = [1, 2, 3].map((ticket) => JSON.stringify({ ticket })).join("\n");
    const page = await open(t, browser, (await hold(list)).address);
    await page.setInputFiles("#list", { name: "tickets.json", mimeType: "text/plain", buffer: Buffer.from(list) });
    assert.match(await page.locator("#verdict :is(.good, .bad)").getAttribute("class"), /good/);
    await drop(page, { "receipt.json": '{"plan_hash": "' });
    await sees(page, "#verdict .bad", "This link or file is damaged");
  });

  test("names every drum, though the ID alone gives only the first 1,000 numbers", async (t) => {
    const drums = [1000, 1].map((count) => ({ count, min: 1, max: 5000, distinct: true }));
    const organiser = draw.Organiser.generate();
    const plan = organiser.plan(client.chain, { method: "drums", drums, closes: lastMinute() });
    const { id, round } = await client.register(organiser.sign(plan));
    await client.wait(round);
    const page = await open(t, browser, `${url}/d/${id}`);
    await sees(page, "#verdict .good", "This draw checks out");
    assert.match(await page.innerText("#outcome"), /Drum 2[^]*None of its numbers is shown/);
  });

  const file = (name, text) => ({ name, mimeType: "text/plain", buffer: Buffer.from(text) });
  const given = (page) => page.locator("#files code").allTextContents();

  test("covers every file, in whatever box and order they come", async (t) => {
    const list = NAMES.join("\n");
    const { plan, receipt, address } = await hold(list);
    const [proofs, proof] = [draw.hideList(plan, list), draw.proveEntry(plan, list, "Chen")];
    const texts = (files) =>
      Object.entries(files).map(([name, it]) => [name, it.plan || it.chain ? JSON.stringify(it) : it]);
    const honest = texts({
      "receipt.json": receipt,
      "plan.json": plan,
      "list.txt": list,
      "a.json": proofs,
      "b.json": proof,
    });
    const salted = proofs.entries.map((entry) => ({ ...entry, salt: "00".repeat(32) }));
    const forged = texts({
      "receipt.json": { ...receipt, result: { winners: ["Mallory"] } },
      "hidden-gems-list.txt": { ...receipt, result: { winners: ["Mallory"] } },
      "plan.json": { ...plan, title: "Another" },
      "list.txt": `${list}\nMallory`,
      "proofs.json": { plan, entries: salted },
      "proof.json": { ...proof, name: "Mallory" },
      "cut.json": JSON.stringify(receipt).slice(0, 500),
    });
    for (const at of [address, url]) {
      const page = await open(t, browser, at, { viewport: { width: 360, height: 740 } });
      if (at === url) await page.fill("#published", draw.drawId(plan));
      for (const [i, [name, text]] of forged.entries()) {
        await removeFiles(page);
        const isFirst = i % 2 === 0;
        if (isFirst) await page.setInputFiles("#list", file(name, text));
        if (isFirst) await sees(page, "#files", /checked|refused/);
        await page.setInputFiles(
          "#list",
          honest.map((named) => file(...named)),
        );
        if (!isFirst) await sees(page, "#verdict .good", "This draw checks out");
        if (!isFirst) await drop(page, { [name]: text });
        await sees(page, "#verdict .bad", /./);
        assert.equal((await given(page)).length, honest.length + 1, name);
        if (i === 0) await inspect(page, `files-${at === url ? "home" : "linked"}-phone`);
        await page
          .locator("#files button")
          .nth(isFirst ? 0 : -1)
          .click();
        await sees(page, "#verdict .good", "This draw checks out");
        assert.deepEqual(
          await given(page),
          honest.map(([name]) => name),
        );
      }
    }
  });

  const json = (files) => Object.fromEntries(Object.entries(files).map(([name, it]) => [name, JSON.stringify(it)]));

  test("calls a draw that was registered late so by every route, and its list alone is not red", async (t) => {
    const list = NAMES.join("\n");
    const closes = new Date(+lastMinute() - 60_000);
    await client.wait(12); // so that its block is begun after the chain's first round
    const { plan, receipt } = await hold(list, "text", { method: "winners", count: 1, closes });
    const page = await open(t, browser, url, { hadId: false });
    await page.fill("#published", draw.drawId(plan));
    await drop(page, { "list.txt": list });
    await sees(page, "#verdict .warn", "Now add the receipt");
    await drop(page, json({ "receipt.json": receipt }));
    await sees(page, "#verdict .warn", "only after its closing time");
    await page.press("#published", "Enter");
    await sees(page, ".linked #verdict .warn", "only after its closing time");
  });

  test("holds a file of proofs to every other file, and searches them all", async (t) => {
    const list = NAMES.join("\n");
    const { plan, receipt, winner, address } = await hold(list);
    const [full, forged] = [draw.hideList(plan, list), draw.hideList(plan, list)];
    forged.entries[NAMES.indexOf(winner)].salt = "00".repeat(32);
    const page = await open(t, browser, address);
    await drop(page, json({ "forged.json": forged, "proof.json": draw.proveEntry(plan, list, winner) }));
    await sees(page, "#verdict .bad", "That is in forged.json");
    await removeFiles(page);
    await drop(page, json({ "forged.json": forged, "receipt.json": receipt }));
    await sees(page, "#verdict .bad", "Either the result or the file of proofs");
    assert.doesNotMatch(await page.innerText("#files"), /refused|, checked/);
    await removeFiles(page);
    await drop(page, json({ "full.json": full, "few.json": draw.hideList(plan, list, { onlyDrawn: receipt.result }) }));
    await sees(page, "#verdict .good", "This draw checks out");
    await enter(
      page,
      "#entrant",
      NAMES.find((name) => name !== winner),
    );
    await sees(page, ".hits", "was not drawn");
  });

  test("is never red for true files or green with a false one, in seeded orders", async (t) => {
    const list = NAMES.join("\n");
    const { plan, receipt, address } = await hold(list);
    const proof = draw.proveEntry(plan, list, "Chen");
    const proofs = [undefined, receipt.result].map((onlyDrawn) => draw.hideList(plan, list, { onlyDrawn }));
    const honest = [list, plan, receipt, proof, ...proofs, receipt.round];
    const forged = [
      `${list}\nMallory`,
      { ...plan, title: "Another" },
      { ...receipt, result: { winners: ["Mallory"] } },
      { ...proof, name: "Mallory" },
    ];
    let seed = 7;
    const below = (n) => (seed = (seed * 48271) % 2147483647) % n;
    for (const at of [address, url]) {
      const page = await open(t, browser, at);
      if (at === url) await page.fill("#published", draw.drawId(plan));
      for (const lie of forged) {
        const left = [...honest];
        const order = [0, 1, 2].map(() => left.splice(below(left.length), 1)[0]).toSpliced(1 + below(3), 0, lie);
        await removeFiles(page);
        for (const [i, it] of order.entries()) {
          await drop(page, { [`file-${i}`]: typeof it === "string" ? it : JSON.stringify(it) });
          const tone = await page.locator("#verdict .notice:not(.busy)").getAttribute("class");
          assert.doesNotMatch(tone, i < order.indexOf(lie) ? /bad/ : /good/, await page.innerText("#verdict"));
        }
      }
    }
  });

  test("is not red for a saved round, which it cannot check", async (t) => {
    const { receipt, address } = await hold(NAMES.join("\n"));
    const page = await open(t, browser, address);
    await drop(page, json({ "round.json": receipt.round }));
    await sees(page, "#verdict .warn", "cannot check a match or a saved round");
  });

  test("prints no row of a reader's file, and saves it under no public name", async (t) => {
    const sheet = `Name,Phone\n${[...NAMES, ...NAMES].map((name) => `${name},07700 900${name.length}\n`).join("")}`;
    const imported = await importList(sheet, { repeats: "add", tickets: "none" });
    const { address, winner } = await hold(imported.file, imported.layout);
    const page = await open(t, browser, address, { script: catchDownloads });
    await drop(page, { "sheet.csv": sheet });
    await sees(page, "#verdict .good", "This draw checks out");
    assert.doesNotMatch(await page.innerText("#verdict"), /left out/);
    const paper = await page.textContent("#record");
    assert.match(paper, /4 rows added.*row 6, 7, 8, 9/);
    assert.deepEqual(
      [...NAMES, "07700 900"].filter((text) => paper.includes(text)),
      [winner],
    );
    await page.click("#save-list");
    while (await page.evaluate(() => Object.keys(window.saved).length === 0));
    assert.match(await page.evaluate(() => Object.keys(window.saved)[0]), /keep-private/);
  });

  test("names a hidden row that counted", async (t) => {
    const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors/imports.json", import.meta.url)));
    const { name, base64, answers } = vectors.find(({ name }) => name === "a hidden row that counts.xlsx");
    const bytes = Buffer.from(base64, "base64");
    const imported = await importList({ name, bytes }, answers);
    const page = await open(t, browser, (await hold(imported.file, imported.layout)).address);
    await page.setInputFiles("#list", file(name, bytes));
    await sees(page, "#verdict", "hides something that counted: row 3");
    await sees(page, ".left-out", /in the draw, though in doubt.*Bo.*hides it/);
  });

  test("gives for a time between two rounds the one that was still secret", async (t) => {
    const page = await open(t, browser, url);
    const { due } = await client.wait(3);
    await sees(page, "#chain", net.chain);
    await page.locator("#time").evaluate((input) => (input.step = "any"));
    const time = new Date(Date.parse(due) - 500 + 9 * 3_600_000).toISOString().slice(0, -1);
    await page.locator("#time").evaluate((input, time) => (input.value = time), time);
    await page.press("#time", "Enter");
    await sees(page, "#found-status", "Round 3 is verified");
  });

  test("keeps a forged receipt when the list follows it into the same box", async (t) => {
    const { receipt, address } = await hold(NAMES.join("\n"));
    const page = await open(t, browser, address);
    await page.setInputFiles("#list", file("r.json", JSON.stringify({ ...receipt, result: { winners: ["Mallory"] } })));
    await sees(page, "#files", "Receipt, not checked");
    await page.setInputFiles("#list", file("list.txt", NAMES.join("\n")));
    await sees(page, "#verdict .bad", /is false.*That is in r\.json/);
  });

  test("tells the holder of a proof of entry how they fared, if the ID can", async (t) => {
    const weighted = "name,weight\nAmara,1\nBruno,2";
    const [even, uneven] = await Promise.all([hold(NAMES.join("\n")), hold(weighted, "csv")]);
    const loser = NAMES.find((name) => name !== even.winner);
    const page = await open(t, browser, even.address);
    for (const [name, fate] of [
      [even.winner, "was drawn as winner 1"],
      [loser, "was in the draw, with 1 of the 4 tickets, and was not drawn"],
    ]) {
      await drop(page, { "proof.json": JSON.stringify(draw.proveEntry(even.plan, NAMES.join("\n"), name)) });
      await sees(page, "#verdict", `${name} ${fate}`);
    }
    assert.doesNotMatch(await page.innerText("#list-name"), /proof of entry/);
    await inspect(page, "fate");
    await page.goto(uneven.address);
    await drop(page, { "proof.json": JSON.stringify(draw.proveEntry(uneven.plan, weighted, uneven.winner)) });
    await sees(page, "#verdict .warn", /was in the draw.*everybody’s tickets/);
    await drop(page, { "list.csv": weighted });
    await sees(page, ".hits", `${uneven.winner} was drawn as winner 1`);
  });

  test("finds a name however it is typed, with every place that it has", async (t) => {
    const names = ["José García", "Siobhán O'Brien", "Søren Groß", "Anne-Marie D’Arcy"];
    const rules = { method: "sample", count: 40, replacement: true };
    const { receipt, linkWith } = await hold(names.join("\n"), "text", rules);
    const page = await open(t, browser, linkWith(names.join("\n")));
    await sees(page, "#verdict .good", "This draw checks out");
    for (const [i, typed] of ["garcia,  JOSE", "Siobhan O’Brien", "soren gross", "anne marie d'arcy"].entries()) {
      await enter(page, "#entrant", typed);
      await sees(page, ".hits", names[i]);
      const places = receipt.result.sample.flatMap((name, at) => (name === names[i] ? [`${at + 1}`] : []));
      const shown = (await page.innerText(".hits")).split(" as ")[1]?.match(/\d+/g) ?? [];
      assert.deepEqual(shown, places);
    }
  });

  test("stays green after a jump and a reload, or its own ID with dashes, and shows no old error", async (t) => {
    const { plan, address, linkWith } = await hold(NAMES.join("\n"));
    const link = linkWith(NAMES.join("\n"));
    const page = await open(t, browser, link.replace(address, `${address}/`));
    await page.click("nav [href='#trust']");
    await page.waitForURL(link);
    await page.reload();
    await enter(page, "#other-id", "typo");
    await sees(page, "#other-id-trouble", "not a draw ID");
    await enter(page, "#other-id", draw.drawId(plan).replaceAll("-", "–"));
    await sees(page, "#other-id-trouble", /^That is the ID of this draw$/);
    await sees(page, "#verdict .good", "This draw checks out");
    await enter(page, "#trusted", "0".repeat(64));
    await sees(page, "#verdict .warn", "does not have the hash that you trust");
  });

  test("takes the spreadsheet that a list was imported from, and saves a list as text", async (t) => {
    const list = '\ufeffname,weight\n"=1+1",2\n@bo,1\n"Cy,-D",1\n';
    const sheet = "Name;Town;Tickets\r\n=1+1;Ely;2\r\n@bo;Ayr;1\r\nCy,-D;Rye;1\r\nDi;Ware;0\r\n";
    const { address, linkWith } = await hold(list, (await importList(sheet, { tickets: "3", rest: "keep" })).layout);
    const page = await open(t, browser, linkWith(list), { script: catchDownloads });
    await page.click("#save-list");
    while (await page.evaluate(() => Object.keys(window.saved).length === 0));
    const saved = await page.evaluate(() => Object.values(window.saved)[0].text());
    assert.equal(saved, 'name,weight\n" =1+1",2\n @bo,1\n"Cy,-D",1\n');
    await page.goto(address);
    await drop(page, { "saved.csv": saved, "sheet.csv": sheet });
    await sees(page, "#verdict .good", /This draw checks out.*left out 1 row of your file/);
    await sees(page, ".left-out", "Di | Ware | 0");
    await drop(page, { "sum.csv": `${sheet}Zoe Kim;Ayr;4\r\n` });
    await sees(page, "#verdict .warn", "sum.csv holds the draw’s list, but");
    await drop(page, { "longer.csv": `${sheet}@bo;Ayr;5\r\n` });
    await sees(page, "#verdict .warn", /may have more on it than the draw’s list.*longer\.csv/);
    await drop(page, { "edited.csv": sheet.replace("Ayr;1", "Ayr;2") });
    await sees(page, "#verdict :is(.bad, .warn)", "That is in edited.csv");
    await assertNothingIsGreen(page);
  });

  test("prints the whole tree of a large bracket", async (t) => {
    const list = Array.from({ length: 100 }, (_, i) => `Player ${i}`).join("\n");
    const page = await open(t, browser, (await hold(list, "text", { method: "bracket" })).linkWith(list));
    await sees(page, "#verdict .good", "This draw checks out");
    const numbers = (await page.locator("#record .match b").allTextContents()).map(Number);
    assert.deepEqual(
      numbers.sort((a, b) => a - b),
      Array.from({ length: 127 }, (_, i) => i + 1),
    );
    assert.match(
      await page.locator("#record section").last().textContent(),
      /part 5 of 5.*Final127winner of 125winner of 126$/,
    );
    await page.pdf({ path: new URL("../screenshots/large-bracket.pdf", import.meta.url).pathname });
  });

  test("gives the date of a draw that is far off", async (t) => {
    const dice = { method: "integers", count: 1, range: { min: 1, max: 6 }, closes: new Date("2099-03-01T03:00Z") };
    const plan = draw.Organiser.generate().plan(client.chain, { ...dice, wait: 86_400 });
    const page = await open(t, browser, `${url}/d/${draw.drawId(plan)}`);
    await sees(page, "#verdict", "cannot be before 1 March 2099");
    await drop(page, { "plan.json": JSON.stringify(plan) });
    await sees(page, "#verdict", "cannot be before 2 March 2099");
    await sees(page, "#draw-due", "2 March 2099");
  });

  test("calls a maintenance page no lie, and forgets it", async (t) => {
    const [{ address }, proxy] = [await hold(NAMES.join("\n")), await startLiar(t, url)];
    for (const spared of [/^$/, /info/]) {
      proxy.tamper = (path, body) => (spared.test(path) ? body : "<html>Back soon</html>");
      const page = await open(t, browser, address.replace(url, proxy.url));
      await sees(page, "#verdict .warn", "maintenance page");
      await sees(page, "#warnings .warn", "not giving new rounds");
      assert.equal(await page.locator(".bad").count(), 0);
      proxy.tamper = (_, body) => body;
      await sees(page, "#verdict", "Now add the list");
      await page.locator("#warnings .notice").waitFor({ state: "detached" });
    }
  });

  test("is not green for bets that the plan does not bind", async (t) => {
    const organiser = draw.Organiser.generate();
    const dice = { method: "integers", count: 2, range: { min: 1, max: 6 }, closes: lastMinute() };
    const plan = organiser.plan(client.chain, dice);
    const stamp = await client.register(organiser.sign(plan));
    const receipt = draw.run(client.chain, plan, await client.wait(stamp.round), undefined, { stamp });
    const [atHome, atDraw] = [await open(t, browser, url), await open(t, browser, `${url}/d/${stamp.id}`)];
    await atHome.fill("#published", stamp.id);
    await drop(atHome, { "receipt.json": JSON.stringify(receipt) });
    for (const page of [atHome, atDraw]) {
      await sees(page, "#verdict .good", "This draw checks out");
      await drop(page, { "bets.txt": `FRIEND ${receipt.result.integers.join(" ")}` });
      await sees(page, "#verdict .bad", "fixes no list");
    }
  });

  test("is not made red by a list that is left in its box from another receipt", async (t) => {
    const [round, entrants] = [await client.get(1), new draw.List(NAMES.join("\n"))];
    const receiptOf = (rules) =>
      draw.run(client.chain, draw.commit(client.chain, { ...rules, round: 1 }, { now: 0 }), round, rules.entrants);
    const raffle = receiptOf({ method: "winners", count: 1, entrants });
    const dice = receiptOf({ method: "integers", count: 2, range: { min: 1, max: 6 } });
    const page = await open(t, browser, url);
    await drop(page, { "receipt.json": JSON.stringify(raffle), "list.txt": NAMES.join("\n") });
    await sees(page, "#outcome .winners", raffle.result.winners[0]);
    await page.fill("#published", dice.plan_hash);
    await drop(page, { "receipt.json": JSON.stringify(dice) });
    await sees(page, "#verdict .good", "This draw checks out");
    assert.deepEqual(await given(page), ["receipt.json"]);
    await sees(page, "#files", "Put away, as the files of the draw before: receipt.json, list.txt");
    await drop(page, { "list.txt": NAMES.join("\n") });
    await sees(page, "#verdict .bad", "fixes no list");
  });

  test("is given in a Firefox that blocks all cookies", async (t) => {
    const [list, strict] = [NAMES.join("\n"), await launchFirefox({ "network.cookie.cookieBehavior": 2 })];
    t.after(() => strict.close());
    const { linkWith } = await hold(list);
    const page = await strict.newPage();
    await page.addInitScript(sayIdWasInTime);
    await page.goto(linkWith(list));
    await sees(page, "#verdict .good", "This draw checks out");
  });
});

describe("a retired committee's keys", { timeout: 300_000 }, () => {
  let made, receipts;

  async function startMirror(answers) {
    const mirror = { answers, lineage: Promise.resolve() };
    const server = createServer(async ({ url }, response) => {
      const path = url.replace(/^\/chains\/\w+|\?.*/g, "");
      if (path === "/v1/lineage") await mirror.lineage;
      const body = mirror.answers[path];
      response.writeHead(body ? 200 : 500, { "Access-Control-Allow-Origin": "*" }).end(body);
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    return Object.assign(mirror, { url: `http://127.0.0.1:${server.address().port}` });
  }

  before(async () => {
    made = JSON.parse(execFileSync("go", ["run", "testdata/retired.go"], { cwd: new URL(".", import.meta.url) }));
    receipts = {};
    for (const history of ["honest", "forged", "past", "otherPast"]) {
      const client = await Client.connect(made.chain, [(await startMirror(made[history])).url]);
      const stamp = await client.stamp(made.id);
      const receipt = draw.run(client.chain, made.plan, await client.get(stamp.round), undefined, { stamp });
      receipts[history] = JSON.stringify(receipt);
    }
  });

  async function visit(t, mirror) {
    const page = await open(t, browser, SAVED_COPY, { allowed: mirror.url });
    await page.fill("#trusted", made.chain);
    await enter(page, "#mirror", mirror.url);
    return page;
  }

  /** A saved copy that has seen the true history once. */
  async function returning(t) {
    const mirror = await startMirror(made.honest);
    const page = await visit(t, mirror);
    await sees(page, "#committees", "Renewed keys");
    return { page, mirror };
  }

  async function verdictOn(page, history) {
    await page.fill("#published", made.id);
    await removeFiles(page);
    await drop(page, { "receipt.json": receipts[history] });
    return page.locator("#verdict .notice:not(.busy)").getAttribute("class");
  }

  test("make no round, receipt or draw green at their own mirror", async (t) => {
    const { page, mirror } = await returning(t);
    mirror.answers = made.forged;
    await page.reload();
    await sees(page, "#warnings", "lacks a change of members");
    await enter(page, "#round", "35");
    assert.doesNotMatch(await page.locator("#found-status .notice:not(.busy)").getAttribute("class"), /good/);
    assert.doesNotMatch(await verdictOn(page, "forged"), /good/);
    await page.reload();
    await enter(page, "#published", made.id);
    await sees(page, "#verdict .warn", "has not answered yet");
  });

  test("make no receipt of their own time green beside the ID's true round", async (t) => {
    for (const [history, verdict] of [
      ["past", "#verdict .good"],
      ["otherPast", "#verdict .bad"],
    ]) {
      const page = await visit(t, await startMirror(made.past));
      await sees(page, "#committees", "Renewed keys");
      await enter(page, "#published", made.id);
      await sees(page, "#verdict .good", "");
      await drop(page, { "receipt.json": receipts[history] });
      await sees(page, verdict, "");
    }
  });

  test("are found out by Look up when their receipt is loaded already", async (t) => {
    for (const [history, verdict] of [
      ["past", ".linked #verdict .good"],
      ["otherPast", ".linked #verdict .bad"],
    ]) {
      const page = await visit(t, await startMirror(made.past));
      await sees(page, "#committees", "Renewed keys");
      await verdictOn(page, history);
      await page.press("#published", "Enter");
      await sees(page, verdict, "");
    }
  });

  test("make no receipt green where there is no mirror", async (t) => {
    const { page } = await returning(t);
    await enter(page, "#mirror", "");
    assert.doesNotMatch(await verdictOn(page, "forged"), /good/);
    assert.match(await verdictOn(page, "honest"), /good/);
  });

  test("make no receipt green where only an older page has seen them retire", async (t) => {
    const { page } = await returning(t);
    await enter(page, "#mirror", "");
    await page.evaluate((chain) => {
      localStorage.setItem("tallyglass.committee", JSON.parse(localStorage["tallyglass.lineages"])[chain].newest);
      localStorage.removeItem("tallyglass.lineages");
    }, made.chain);
    await page.reload();
    assert.doesNotMatch(await verdictOn(page, "forged"), /good/);
    assert.match(await verdictOn(page, "honest"), /good/);
  });

  test("are not let in by a visit to another chain", async (t) => {
    const { page, mirror } = await returning(t);
    const other = readFileSync(new URL("../../docs/vectors/chains/changing.json", import.meta.url), "utf8");
    mirror.answers = { "/v1/info": other };
    await enter(page, "#trusted", "");
    await sees(page, "#chain", JSON.parse(other).chain);
    mirror.answers = made.forged;
    await enter(page, "#trusted", made.chain);
    await sees(page, "#chain", made.chain);
    assert.doesNotMatch(await verdictOn(page, "forged"), /good/);
  });

  test("make no receipt green while a true mirror's lineage is on its way", async (t) => {
    const mirror = await startMirror(made.honest);
    let arrive;
    mirror.lineage = new Promise((resolve) => (arrive = resolve));
    const page = await visit(t, mirror);
    const first = verdictOn(page, "forged");
    setTimeout(arrive, 2000);
    assert.doesNotMatch(await first, /good/);
  });
});
