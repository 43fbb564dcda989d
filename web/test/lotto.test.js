// Lottos, series and tickets, in Chromium and in Firefox.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import * as draw from "../../js/dist/draw/index.js";
import { Client } from "../../js/dist/index.js";
import { codeText } from "../../js/dist/registry/code.js";
import { Batch } from "../../js/dist/ticket/batch.js";
import { Checker, makeSeries, parseCode, signSeries } from "../../js/dist/ticket/index.js";
import { Office } from "../../js/dist/ticket/office.js";
import { makeTicketPlan } from "../../js/dist/ticket/ticket.js";
import { lastMinute, startDevnet } from "../../js/test/live/devnet.js";
import {
  answer,
  assertNothingIsGreen,
  catchDownloads,
  drop,
  inspect,
  launch,
  launchFirefox,
  open,
  removeFiles,
  sees,
} from "./browser.js";

const PHONE = { viewport: { width: 360, height: 740 } };

let net, client, url;
before(async () => {
  const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
  net = await startDevnet("--members=4", ...quick);
  url = net.mirrors[0].url;
  client = await Client.connect(net.chain, [url]);
});
after(() => net?.stop());

const enter = (page, box, text) => page.fill(box, text).then(() => page.press(box, "Enter"));

const load = (page, box, text) =>
  page.locator(box).evaluate((input, text) => {
    const transfer = new DataTransfer();
    transfer.items.add(new File([text], "file.txt"));
    input.files = transfer.files;
    input.dispatchEvent(new Event("change"));
  }, text);

/** The text of the file whose name ends so, once the page has saved it. */
async function saved(page, ending) {
  const read = (ending) =>
    Object.entries(window.saved)
      .findLast(([name]) => name.endsWith(ending))?.[1]
      .text();
  return (await page.evaluate(read, ending)) ?? saved(page, ending);
}

/** Both browsers check the same one, since it has to wait for a real closing time. */
let announcedLotto;

async function runAnnouncedLotto() {
  const [organiser, { chain }] = [draw.Organiser.generate(), client];
  const closes = new Date(60_000 * Math.ceil((Date.now() + 40_000) / 60_000));
  const terms = { method: "drums", drums: [{ count: 2, min: 1, max: 4, distinct: true }], closes };
  terms.lotto = { bonus: 1, system: 4, stakes: true, lines: true, prizes: ["2", "1+B"] };
  const bets = new draw.List(["T1 1 2 3 4 x5", "T2 1 2 3 4 x1", "T1 4 3 2 1 x2"]);
  const [plan, bare] = [draw.minutesAhead(chain, closes), 0].map((ahead) =>
    organiser.plan(chain, { ...terms, ahead, bets }),
  );
  await client.register(organiser.announce(plan));
  await client.wait(client.roundAt(+closes + 12_000));
  const [stamp] = await Promise.all([plan, bare].map((plan) => client.register(organiser.sign(plan))));
  return { plan, bare, bets, stamp };
}

describe("lottos", { concurrency: 2 }, () => {
  testsIn("chromium", launch);
  testsIn("firefox", launchFirefox);
});

function testsIn(brand, start) {
  describe(`in ${brand}`, { timeout: 300_000, concurrency: brand === "chromium" }, () => {
    let browser;
    before(async () => (browser = await start()));
    after(() => browser?.close());
    const visit = (t, address, options) => open(t, browser, address, { script: catchDownloads, ...PHONE, ...options });
    const look = (page, name) => inspect(page, `${brand}-${name}`);

    test("announces an ID, and takes no bets while its tickets are on sale", async (t) => {
      const page = await visit(t, url);
      await page.click("#start-lotto");
      await page.fill("#title", "Club lotto");
      await page.fill("#game", "five of 69");
      await page.click("#register");
      await sees(page, "#planning .bad", "Write the game as");
      await page.fill("#game", "2 of 9 + 1 of 0..3");
      await page.selectOption("#closes", "3600");
      await page.click("#register");
      await sees(page, "#announced", "2 different numbers from 1 to 9, and then 1 number from 0 to 3");
      const [plan, key] = [draw.parsePlan(await saved(page, "announced.json")), await saved(page, ".key")];
      assert.equal(await page.inputValue("[id^=announced-id]"), draw.drawId(plan));
      assert.equal(draw.Organiser.load(key).key, plan.registration.organiser);
      await sees(page, "#announced", "The chain holds this ID");
      await look(page, "announced-phone");
      await page.reload();
      await page.click("[id^=bets-]");
      await load(page, "#entrants", "T1 1 2 3");
      await page.click("#register");
      await sees(page, "#planning .bad", "Its sales are open until");
    });

    test("registers the bets in another browser, proves each, and says how they did", async (t) => {
      const [organiser, drums] = [draw.Organiser.generate(), [{ count: 2, min: 1, max: 3, distinct: true }]];
      const announced = organiser.plan(client.chain, {
        title: "Pairs",
        method: "drums",
        drums,
        closes: new Date(+lastMinute() - 60_000),
      });
      const [id, bets] = [draw.drawId(announced), ["T1 1 2", "T10 1 3", "T11 2 3"]];
      const page = await visit(t, url);
      await sees(page, "#chain", net.chain);
      await load(page, "#load-announced", JSON.stringify(announced));
      await page.click("[id^=bets-]");
      await load(page, "#entrants", [...bets, "T4 1 4"].join("\n"));
      await sees(page, ".questions", "4 is not among the numbers");
      await answer(page, /Leave it out/);
      await sees(page, "#reading", /^3 bets/);
      await page.click("#register");
      await sees(page, "#planning .bad", "Another key announced this lotto");
      await load(page, "#load-key", organiser.keyFile());
      await page.locator("#key-status", { hasText: "is from file.txt" }).waitFor({ state: "attached" });
      await page.click("#register");
      assert.equal(await page.inputValue("#mine [id^=id-]"), id);
      await page.locator("#announced details").waitFor({ state: "detached" });
      await sees(page, "#my-draws [role=status]", /^RegisteredThe draw is on/);

      const file = await saved(page, "bets.txt");
      await page.goto(await page.inputValue("#mine [id^=link-]"));
      await drop(page, { "bets.txt": file });
      await sees(page, ".classes", "2 of 2 right1 bet1 of 2 right2 bets");
      await sees(page, "#verdict .good", "This draw checks out");
      const { plan, outcome } = await draw.find(client, id);
      const winner = bets.findIndex((bet) => bet.endsWith(outcome.numbers[0].toSorted().join(" ")));
      await page.click("#save-classes");
      assert.equal((await saved(page, "by-class.csv")).split("\n")[1], `class 2,"${bets[winner]}"`);
      await page.click("#save-entries");
      const proofs = (await saved(page, ".jsonl")).trim().split("\n");
      assert.deepEqual(
        proofs.map((proof) => draw.verifyEntry(proof, { chain: net.chain, plan }).name),
        bets,
      );
      await enter(page, "#entrant", "t11");
      await page.locator(".hits button").click(); // which fails if "T1 1 2" is found too
      assert.equal(JSON.parse(await saved(page, "proof-of-entry.json")).name, bets[2]);
      await look(page, "bets-phone");
      for (const [why, text] of Object.entries({
        announcement: JSON.stringify(announced),
        "many proofs": proofs.join("\n"),
        "holds a link": `${page.url()}\n`,
        "bets by class": await saved(page, "by-class.csv"),
      })) {
        await drop(page, { "saved.txt": text });
        await sees(page, "#verdict .warn", why);
        await page.locator("#files button").last().click();
      }

      await page.goto(`${url}/d/${id}`);
      await drop(page, { "proof.json": proofs[winner] });
      await sees(page, ".hits", `${bets[winner]} is on the list, and has 2 of 2 numbers right`);
    });

    test("shows an announced 6/49 as fair with nobody's word, and judges a ticket of several lines", async (t) => {
      const { plan, bare, bets, stamp } = await (announcedLotto ??= runAnnouncedLotto());
      const page = await open(t, browser, `${url}/d/${draw.drawId(bare)}`, { hadId: false });
      await sees(page, "#verdict .warn", "not shown to be fair");
      await page.goto(`${url}/d/${draw.drawId(plan)}`);
      await sees(page, "#verdict .good", "This draw checks out");
      await sees(page, "#outcome", /Bonus, from drum 1.*The chain held this ID by/s);
      const proofs = [0, 2].map((at) => JSON.stringify(draw.proveEntry(plan, bets, bets.nameAt(at))));
      await drop(page, { "ticket.json": proofs.join("\n") });
      await sees(page, "#outcome", /x5 is on the list.*prize for 1\+B with 2 combinations, with a stake of 10/);
      await sees(page, "#outcome", /x2 is on the list.*prize for 1\+B with 2 combinations, with a stake of 4/);

      const announcement = await draw.findAnnouncement(client, stamp);
      const receipt = draw.run(client.chain, plan, await client.wait(stamp.round), bets, { stamp, announcement });
      const offline = await open(t, browser, url, { hadId: false });
      await drop(offline, {
        "receipt.json": JSON.stringify(receipt),
        "bets.txt": [...bets].map(({ name }) => name).join("\n"),
      });
      await offline.fill("#published", draw.drawId(plan));
      await sees(offline, "#verdict .good", "This draw checks out");
      await sees(offline, ".classes", "Prize for 23 combinations, with a stake of 8");
    });

    test("names a manifest's ballots only by its plan, and finds a batch among them", async (t) => {
      const [organiser, file] = [draw.Organiser.generate(), "name,weight\nNorth 1,9000000\nSouth 1,2\n"];
      const strata = [
        { name: "North", count: 3 },
        { name: "South", count: 2 },
      ];
      const plan = organiser.plan(client.chain, {
        method: "sample",
        strata,
        entrants: new draw.List(file, "csv"),
        closes: lastMinute(),
      });
      await client.register(organiser.sign(plan));
      const page = await visit(t, `${url}/d/${draw.drawId(plan)}`);
      await drop(page, { "manifest.csv": file });
      await sees(page, "#verdict .warn", "only its plan or its receipt names");
      await drop(page, { "plan.json": JSON.stringify(plan) });
      await sees(page, "#verdict .good", "This draw checks out");
      await sees(
        page,
        "#outcome",
        /North 1 #\d+.*South 1 #[12].*9,000,002 items in 2 rows \(3 from “North”, 2 from “South”\)/s,
      );
      await enter(page, "#entrant", "South 1");
      await sees(page, ".hits", "was drawn 2 times, as numbers 4 and 5");
    });

    test("registers a series, and leads from one of its draws to the next", async (t) => {
      const page = await visit(t, url);
      await page.click("#start-lotto");
      await page.selectOption("#method", "series");
      await page.fill("#title", "Keno");
      await page.fill("#game", "20 of 80");
      await page.locator("#step").evaluate((input) => (input.value = 2));
      await page.click("#register");
      await sees(page, ".mine", /Registered.*360 draws, 2 seconds apart/);
      await look(page, "series-made-phone");
      await page.click(".mine [id^=plan-]");
      const first = await saved(page, "plan.json");
      await page.goto(await page.inputValue("[id^=link-]"));
      await page.click("#draw-on-sale");
      // On a busy machine the series may be too late for its first draws, but never for those a lookahead later.
      while (await page.locator("#verdict :is(.good, .bad)").evaluate((notice) => notice.matches(".bad")))
        await page.click("#draw-after");
      const before = parseCode(await page.innerText("#draw-id"));
      await page.click("#draw-after");
      await sees(page, "#verdict .good", "This code can have no other result");
      const code = await page.innerText("#draw-id");
      assert.equal(parseCode(code).part, before.part + 1);
      const { result } = await new Checker(client).wait({ code });
      assert.deepEqual((await page.locator(".numbers li").allTextContents()).map(Number), result.drums[0]);
      await sees(page, "#draw-title", "Keno");
      await look(page, "series-phone");
      await drop(page, { "keno-plan.json": first });
      await sees(page, "#files", "Ticket, checked");
    });

    test("checks a postmarked ticket from its file, and never calls it registered", async (t) => {
      const own = await startDevnet("--members=4"); // the other seals its rounds too late for postmarks
      const mirrors = [own.mirrors[0].url];
      const seller = await Client.connect(own.chain, mirrors);
      const office = await Office.open(seller, draw.Organiser.generate(), `${own.dir}/office`);
      t.after(() => office.close().then(own.stop));
      const page = await visit(t, mirrors[0]);
      const shows = (tone, text) => sees(page, `#verdict .${tone}`, text);
      const dice = { method: "integers", count: 5, range: { min: 1, max: 6 }, postmarked: true };
      const [ticket, other] = await Promise.all([office.submit(dice), office.submit(dice)]);
      await enter(page, "#published", ticket.ticket);
      await shows("warn", "Now add this ticket’s file");
      await assertNothingIsGreen(page);
      await drop(page, { "ticket.json": JSON.stringify(ticket) });
      await shows("good", "This draw checks out");
      const { result } = await office.result(ticket.ticket);
      await sees(page, ".numbers", new RegExp(result.integers.join("\\D*")));
      await sees(page, "#outcome", "postmarked this ticket");
      assert.doesNotMatch(await page.innerText("#outcome"), /regist/i);
      const postmark = ticket.slip.postmark.slice(0, -96) + "c0".padEnd(96, "0");
      for (const [forged, text] of [
        [{ ...ticket, result: (await office.result(other.ticket)).result }, /is false/],
        [{ ...ticket, slip: { ...ticket.slip, postmark } }, /not valid|damaged/],
        [other, /another ticket than this code/],
      ]) {
        await removeFiles(page);
        await drop(page, { "forged.json": JSON.stringify(forged) });
        await shows("bad", text);
      }
    });

    test("calls a ticket valid, waiting, withheld, void or of another chain", async (t) => {
      const [organiser, { chain }, names] = [draw.Organiser.generate(), client, "Ann\nBo\nCy"];
      const batch = Batch.start(organiser, chain, Date.now());
      const plan = makeTicketPlan(chain, { method: "winners", count: 1, entrants: new draw.List(names) });
      for (const ahead of [0, 0, 3600]) batch.add(plan, Math.floor(Date.now() / 1000) + ahead);
      const dice = { method: "integers", count: 1, range: { min: 1, max: 6 }, parts: 9, step: 1 };
      const late = makeSeries(organiser, chain, dice, Date.now() - 60_000);
      const claims = [batch.cut(), signSeries(organiser, late)];
      const [receipt, other, later] = [0, 1, 2].map((part) => batch.proved(part));
      const page = await visit(t, url);
      const shows = (tone, text) => sees(page, `#verdict .${tone}`, text);
      const add = (name, file) => drop(page, { [name]: JSON.stringify(file) });
      await add("ticket.json", { ...receipt, path: undefined });
      await shows("warn", "Now give your ticket’s code");
      await enter(page, "#published", receipt.ticket.toLowerCase());
      await sees(page, "#verdict", /Waiting to be registered|Not registered as of/);
      await Promise.all(claims.map((claim) => client.register(claim)));
      await shows("warn", "Now add the list");
      await drop(page, { "list.txt": names });
      await shows("warn", "This ticket is withheld");
      const { result } = await new Checker(client).wait({ code: receipt.ticket, ticket: receipt, entrants: names });
      await sees(page, ".winners", result.winners[0]);
      await assertNothingIsGreen(page);
      await look(page, "withheld-phone");
      await add("receipt.json", { ...receipt, result });
      await shows("good", "This draw checks out");
      await add("wrong-path.json", { ...receipt, path: other.path });
      await shows("bad", /path does not lead.*wrong-path\.json/);
      await page.locator("#files button").last().click();
      await drop(page, {
        "receipts.jsonl": [other, receipt, later].map((line) => `${JSON.stringify(line)}\n`).join(""),
      });
      await sees(page, "#files", "among others, checked");
      await shows("good", "This draw checks out");
      const [line, indented] = [JSON.stringify(receipt), [other, receipt].map((one) => JSON.stringify(one, null, 2))];
      await drop(page, { "marked.json": `\ufeff${line}\r\n`, "indented.json": indented.join("\n") });
      await sees(page, "#files", /indented.json.*among others, checked/);
      await shows("good", "This draw checks out");
      await drop(page, { "noted.jsonl": `{"note":"Friday"}\n${line}\n` });
      await sees(page, "#files", /noted.jsonl.*among others, checked/);
      await shows("good", "This draw checks out");
      const respelt = { ...receipt, ticket: receipt.ticket.toLowerCase(), result: { winners: ["Mallory"] } };
      await drop(page, { "respelt.jsonl": `${line}\n${JSON.stringify(respelt)}\n` });
      await shows("bad", /respelt\.jsonl/);
      await page.locator("#files button").last().click();
      await drop(page, { "twice.jsonl": `${line.slice(0, -1)},"ticket":"x"}\n${line}\n` });
      await shows("bad", /twice\.jsonl/);
      await page.locator("#files button").last().click();
      await add("wrong-signature.json", { ...receipt, signature: "00".repeat(64) });
      await shows("bad", /signature.*wrong-signature\.json/);
      await page.locator("#files button").last().click();
      await add("forged.json", { ...receipt, result: { winners: ["Mallory"] } });
      await shows("bad", /is false.*forged\.json/);
      await removeFiles(page);
      await shows("warn", "Now add this ticket’s receipt");
      await add("other.json", other);
      await shows("bad", "another ticket than this code");
      for (const [code, tone, text] of [
        [later.ticket, "plain", "Waiting for its draw"],
        [late.ticket, "bad", "This ticket is void"],
        [codeText({ ...parseCode(late.ticket), chain: "0badc0de" }), "warn", /of another chain.*0badc0de/],
      ]) {
        await enter(page, "#other-id", code);
        await shows(tone, text);
      }
    });
  });
}
