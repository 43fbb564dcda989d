// Registered draws in the browser, from a spreadsheet to the printed record, in Chromium and in Firefox.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { deflateSync, inflateSync } from "node:zlib";
import { hash } from "../../js/dist/bytes.js";
import { Client, closingTime } from "../../js/dist/index.js";
import * as draw from "../../js/dist/draw/index.js";
import { lastMinute, startDevnet } from "../../js/test/live/devnet.js";
import {
  answer,
  assertNothingIsGreen,
  catchDownloads,
  drop,
  inspect,
  inTokyo,
  launch,
  launchFirefox,
  minuteAfter,
  open,
  removeFiles,
  sees,
  startLiar,
  tabTo,
  takingTurns,
} from "./browser.js";

const PHONE = { viewport: { width: 360, height: 740 } };
const FIRST = ["Amara", "Bruno", "Chen", "Dalia", "Elin", "Farid", "Grace", "Jürgen", "Iker", "Zoë", "Søren", "Renée"];
const LAST = ["Okafor", "Silva", "Wei", "Haddad", "Strand", "Rahimi", "Mwangi", "Müller", "Núñez", "Laurent", "Dahl"];
const person = (i) => [FIRST[i % 12], LAST[i % 11] + (i < 132 ? "" : ` ${(i * 7919) % 100_003}`)];
const nameOf = (i) => person(i).join(" ");

/** As a German Excel saves it: semicolons, Windows-1252, and an empty row at the end. */
function spreadsheet(count) {
  const rows = Array.from({ length: count }, (_, i) => `${person(i).join(";")};secret${i}@example.org;${1 + (i % 3)}`);
  return Buffer.from(["Vorname;Nachname;E-Mail;Lose", ...rows, ";;;", ""].join("\r\n"), "latin1");
}

const part = (link, name) => inflateSync(Buffer.from(new RegExp(`[#&]${name}=([\\w-]+)`).exec(link)[1], "base64url"));
const withPart = (link, name, text) =>
  link.replace(new RegExp(`(?<=[#&]${name}=)[\\w-]+`), deflateSync(text).toString("base64url"));

/** Registers a claim whose method is unknown, which none of our tools would make. It returns the ID. */
async function registerSenseless(client) {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const claim = Buffer.alloc(192);
  claim.write(publicKey.export({ format: "jwk" }).x, "base64url");
  claim.writeUint32BE(lastMinute() / 60_000, 32);
  const signature = sign(null, hash("claim", Buffer.from(net.chain, "hex"), claim), privateKey);
  return (await client.register(Buffer.concat([claim, signature]).toString("hex"))).id;
}

/**
 * Keeps the rounds after a time from a mirror's visitors, until the function that it returns is called. Otherwise, on a
 * busy machine, a draw could come before the test had seen what the page shows while it waits.
 */
function holdRounds(mirror, time) {
  const { tamper } = mirror;
  const isHeld = (path) => Number(/\/rounds\/(\d+)$/.exec(path)?.[1]) >= client.roundAt(time);
  mirror.tamper = (path, body) => (isHeld(path) ? undefined : body);
  return () => (mirror.tamper = tamper);
}

let net, client;
before(async () => {
  const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
  net = await startDevnet("--members=4", "--mirrors=2", ...quick);
  client = await Client.connect(net.chain, [net.mirrors[0].url]);
});
after(() => net?.stop());

describe("registered draws", { concurrency: 2 }, () => {
  testsIn("chromium", launch);
  testsIn("firefox", launchFirefox);
});

function testsIn(brand, start) {
  describe(`in ${brand}`, { timeout: 600_000, concurrency: true }, () => {
    let browser, url;
    before(async () => {
      browser = await start();
      url = net.mirrors[0].url;
      mkdirSync(join(net.dir, brand));
    });
    after(() => browser?.close());

    const { inTurn, meanwhile } = takingTurns();
    const check = (name, body) => test(name, inTurn(body));
    const pass = (time) => meanwhile(client.wait(client.roundAt(time)));
    const visit = (t, address, options) => open(t, browser, address, { script: catchDownloads, ...options });
    const look = (page, name) => inspect(page, `${brand}-${name}`);
    const drawn = (page) => page.locator("#outcome .ranked li").allTextContents();

    function onDisk(name, content) {
      writeFileSync(join(net.dir, brand, name), content);
      return join(net.dir, brand, name);
    }

    /** Puts the file whose name ends so on the disk, once the page has saved it. */
    async function download(page, ending) {
      for (let tries = 0; tries < 100; tries++) {
        const name = (await page.evaluate(() => Object.keys(window.saved))).findLast((name) => name.endsWith(ending));
        if (name) return onDisk(name, await page.evaluate((name) => window.saved[name].text(), name));
        await page.waitForTimeout(100);
      }
      assert.fail(`the page saved no file that ends in ${ending}`);
    }

    async function loadSpreadsheet(page, count) {
      await page.setInputFiles("#entrants", onDisk("Teilnehmer.csv", spreadsheet(count)));
      await answer(page, /windows-1252/i);
      await answer(page, /"Lose"/);
      await sees(page, "#reading .plain", `"Vorname" + "Nachname" and tickets from "Lose"`);
    }

    /** In Firefox, fill adds to a number instead of replacing it. */
    async function retype(page, selector, text) {
      await page.press(selector, "Control+a");
      await page.keyboard.type(text);
      assert.equal(await page.inputValue(selector), text);
    }

    const NEWEST = "#my-draws > :first-child";

    /** The link and the ID of the draw that the page made last. */
    const newest = async (page) => ({
      link: await page.inputValue(`${NEWEST} [id^=link-]`),
      id: await page.inputValue(`${NEWEST} [id^=id-]`),
    });

    /** Makes a draw that is held right after it closes, and does not wait until it is registered. */
    async function submit(page, title, closes = minuteAfter(15)) {
      await page.fill("#title", title);
      await page.selectOption("#closes", "");
      await page.fill("#closes-at", inTokyo(closes));
      await page.click("#register");
      await sees(page, `${NEWEST} summary`, title);
      return newest(page);
    }

    async function untilRegistered(page, { id }) {
      await pass(closingTime(id));
      await sees(page, `.mine:has([id="id-${id}"]) [role=status]`, /^Registered/);
    }

    async function lookUp(page, text, box = "#published") {
      await page.fill(box, text);
      await page.press(box, "Enter");
    }

    async function find(page, name) {
      await page.fill("#entrant", name);
      await page.press("#entrant", "Enter");
    }

    /** Prints on A4 and on Letter, which is shorter, and returns the text. */
    async function printed(page, name, pages = /^Pages: +1$/m) {
      const path = fileURLToPath(new URL(`../screenshots/${brand}-${name}.pdf`, import.meta.url));
      const cm = brand === "firefox" ? "in" : "cm"; // Playwright gives Firefox inches, which it takes for centimetres
      for (const [format, [width, height]] of Object.entries({ Letter: [21.59, 27.94], A4: [21, 29.7] })) {
        await page.pdf({ path, width: width + cm, height: height + cm });
        assert.match(execFileSync("pdfinfo", [path], { encoding: "utf8" }), pages, `${name} on ${format}`);
      }
      return execFileSync("pdftotext", ["-layout", path, "-"], { encoding: "utf8" })
        .normalize("NFKC")
        .replace(/\s+/g, " ");
    }

    /** A claim is all that may be sent, and it has no room for a name or a title. */
    function assertOnlyClaimsLeft(mirror, secrets) {
      const path =
        /^(\/chains\/[0-9a-f]{64})?\/(d\/[\w-]+|v1\/(info(\?brief=true)?|status|lineage|stream|draws\/[\w-]+|(rounds|epochs)\/(\d+|latest)(\/seal)?))?(\?from=\d+(&count=\d+&rank=0|&rank=0&seals=true)?)?$/;
      for (const { method, url, headers, body } of mirror.heard) {
        assert.equal(body, "");
        assert.equal(headers.cookie ?? headers.referer, undefined);
        if (method === "GET") assert.match(url, path);
        else assert.match(url, /\/v1\/draws\?claim=[0-9a-f]{512}$/);
      }
      const heard = JSON.stringify(mirror.heard);
      for (const secret of secrets)
        assert.ok(!heard.includes(secret) && !heard.includes(Buffer.from(secret).toString("hex")), secret);
    }

    check("takes a newcomer from a spreadsheet to a printed record, by keyboard alone", async (t) => {
      const mirror = await startLiar(t, url);
      const page = await visit(t, mirror.url);
      const { keyboard } = page;
      await tabTo(page, "#entrants");
      await page.setInputFiles("#entrants", onDisk("Teilnehmer.csv", spreadsheet(40))); // the chooser is the system's
      for (const question of ["not in UTF-8", "number of tickets"]) {
        await sees(page, ".questions", question);
        await tabTo(page, ".questions button");
        await keyboard.press("Space");
      }
      await sees(page, "#reading", /^40 entrants, who hold 79 tickets.*leaves out "E-Mail"/);
      await sees(page, "#first-rows", "Amara Okafor1Bruno Silva2");
      const closes = minuteAfter(20);
      const release = holdRounds(mirror, +closes + 7000);
      for (const [field, text] of Object.entries({ "#title": "Spring raffle", "#count": "3", "#alternates": "2" })) {
        await tabTo(page, field);
        await keyboard.type(text);
      }
      for (const [choice, field, time] of [
        ["#closes", "#closes-at", closes],
        ["#when", "#at", +closes + 9000],
      ]) {
        await tabTo(page, choice);
        await keyboard.press("End");
        await page.fill(field, inTokyo(time));
      }
      await tabTo(page, "#register");
      await keyboard.press("Enter");
      await sees(page, NEWEST, /it is inside the link.*the plain list spring-raffle-list.csv/);
      const { link, id } = await newest(page);
      assert.ok(link.startsWith(`${mirror.url}/d/${id}#plan=`));
      assert.doesNotMatch(part(link, "file").toString(), /secret/);
      await look(page, "organise");
      const entrant = await visit(t, link, PHONE);
      await untilRegistered(page, { id });

      const due = +client.due((await client.stamp(id)).round);
      await entrant.evaluate((due) => {
        window.realNow = Date.now;
        Date.now = () => Math.min(window.realNow(), due - 1500); // the countdown waits for the test, as the round does
      }, due);
      await sees(entrant, "#wait", /The draw is in\s*00:00:\d\d/);
      await tabTo(entrant, "#entrant");
      await entrant.keyboard.type("bruno s\n");
      await sees(entrant, ".hits", "Bruno Silva is on the list, with 2 of the 79 tickets");
      await assertNothingIsGreen(entrant);
      await look(entrant, "countdown-phone");
      await entrant.keyboard.type("ilv");
      await entrant.evaluate(() => void (Date.now = window.realNow));
      release();
      await tabTo(page, `${NEWEST} a.button`);
      await keyboard.press("Enter");
      await sees(entrant, "#verdict .good", "This draw checks out");
      await sees(entrant, ".hits", /Bruno Silva was/);
      assert.equal(await entrant.inputValue("#entrant"), "bruno silv", "the result wiped what was being typed");
      await sees(page, "#verdict .good", "This draw checks out");
      await look(entrant, "result-phone");
      await look(page, "result");

      await tabTo(page, "#save-receipt");
      await keyboard.press("Enter");
      await tabTo(page, "#save-list");
      await keyboard.press("Enter");
      const files = [`--entrants=${await download(page, "-list.csv")}`, await download(page, "-receipt.json")];
      const byGo = net.tallyglass("draw", "verify", `--chain=${net.chain}`, `--draw=${id}`, ...files);
      const paper = await printed(page, "record");
      const names = await drawn(entrant);
      assert.equal(names.length, 5);
      for (const name of names) assert.ok(byGo.includes(name) && paper.includes(name), name);
      assert.match(paper, new RegExp(`Spring raffle.*This draw checks out.*Closing time.*/d/${id.slice(0, 8)}`));

      // One who comes afterwards, with nothing but the ID and the list, sees just the same.
      const late = await visit(t, url);
      await lookUp(late, id.toLowerCase().replaceAll("-", " "));
      await sees(late, "#verdict .warn", /Drawn. Now add the list.*depends on the list/);
      assert.equal(late.url(), `${url}/d/${id}`);
      await late.setInputFiles("#list", files[0].split("=")[1]);
      await sees(late, "#verdict .good", "This draw checks out");
      assert.equal(await late.innerText("#verdict"), await entrant.innerText("#verdict"));
      assert.deepEqual(await drawn(late), names);
      await late.reload();
      await late.setInputFiles("#list", onDisk("Teilnehmer.csv", spreadsheet(40)));
      await sees(late, "#verdict .good", "This draw checks out");
      await sees(late, ".left-out", "Vorname | Nachname");
      await look(late, "spreadsheet");
      await late.reload();
      await drop(late, {
        "list.csv": readFileSync(files[0].split("=")[1], "utf8"),
        "receipt.json": readFileSync(files[1], "utf8"),
      });
      await sees(late, "#outcome .facts", "Spring raffle");
      await sees(late, "#verdict .good", "This draw checks out");
      const { seed } = await page.evaluate(() => JSON.parse(localStorage["tallyglass.key"]));
      assertOnlyClaimsLeft(mirror, [seed, "Okafor", "example.org", "Spring raffle"]);
    });

    check("keeps a list private, with one file of proofs", async (t) => {
      const mirror = await startLiar(t, url);
      const page = await visit(t, mirror.url, PHONE);
      await loadSpreadsheet(page, 500);
      await retype(page, "#count", "2");
      await page.selectOption("#privacy", "private");
      const { link, id } = await submit(page, "Members’ prize");
      const release = holdRounds(mirror, +closingTime(id) + 7000);
      await untilRegistered(page, { id });
      await sees(page, NEWEST, "publish the file members-prize-proofs.json too");
      const proofs = await download(page, "-proofs.json");
      const text = await page.evaluate(() => window.saved["members-prize-proofs.json"].text());
      assert.doesNotMatch(text + part(link, "plan"), /Okafor|secret/);
      await look(page, "organise-phone");
      await page.click(`${NEWEST} a.button`);
      await sees(page, "#verdict", "Registered");
      await page.setInputFiles("#list", onDisk("Teilnehmer.csv", spreadsheet(500)));

      const entrant = await visit(t, link);
      await sees(entrant, "#verdict", "No server holds the file of proofs");
      await entrant.setInputFiles("#list", proofs);
      await find(entrant, "Jürgen Müller");
      await sees(entrant, ".hits", "Jürgen Müller (entry 8) is on the list, with 2 of the 999 tickets");
      await find(entrant, "Jürgen");
      await sees(entrant, ".hits", "does not find");
      release();
      await sees(entrant, "#verdict .good", "This draw checks out");
      await sees(page, "#verdict .good", "This draw checks out");
      const winners = await drawn(page);
      assert.deepEqual(
        (await drawn(entrant)).map((entry) => nameOf(entry.slice(6) - 1)),
        winners,
      );
      await find(entrant, winners[1]);
      await sees(entrant, ".hits", "was drawn as winner 2");
      await look(entrant, "private");
      await look(page, "private-organiser-phone");

      await find(page, winners[0]);
      await page.locator(".hits button").first().click();
      await entrant.setInputFiles("#list", await download(page, "-proof-of-entry.json"));
      await sees(entrant, ".hits", `${winners[0]} was drawn as winner 1`);

      const named = await page.inputValue("#named-link");
      const openWith = async (address, file) => {
        await entrant.goto(address);
        await sees(entrant, "#verdict .warn", "Now add the file of proofs");
        await entrant.setInputFiles("#list", file);
      };
      await openWith(named, proofs);
      await sees(entrant, "#verdict .good", "This draw checks out");
      assert.deepEqual(await drawn(entrant), winners);
      await entrant.setInputFiles("#list", onDisk("heavier.json", text.replace('"weight":1,', '"weight":2,')));
      await sees(entrant, "#verdict .bad", "a weight or the order differs");
      const friend = [0, 1, 2].map(nameOf).find((name) => !winners.includes(name));
      await openWith(withPart(named, "result", JSON.stringify({ winners: [friend, winners[1]] })), proofs);
      await sees(entrant, "#verdict .bad", "Either the result or the file of proofs is false");
      assert.deepEqual(await drawn(entrant), []);

      await page.click("#save-receipt");
      const regulator = await visit(t, url);
      await regulator.setInputFiles("#receipt", await download(page, "-receipt.json"));
      await regulator.setInputFiles("#list", proofs);
      await sees(regulator, "#verdict .warn", /not shown to be fair.*before its closing time/);
      await regulator.fill("#published", link);
      await sees(regulator, "#verdict .good", "This draw checks out");
      assertOnlyClaimsLeft(mirror, ["Okafor", "example.org", ...winners]);
    });

    check("draws a large sample and a bracket, and prints all of each", async (t) => {
      const page = await visit(t, url);
      await loadSpreadsheet(page, 3000);
      await page.selectOption("#method", "sample");
      await retype(page, "#count", "1200");
      const sample = await submit(page, "Audit of the accounts of 2026, ".repeat(6).trim());
      const list = await download(page, "-list.csv");
      await page.setInputFiles("#entrants", onDisk("players.txt", FIRST.join("\n")));
      await sees(page, "#reading", "12 entrants");
      await page.selectOption("#method", "bracket");
      await retype(page, "#seeds", "2");
      const bracket = await submit(page, "Club cup");
      for (const made of [sample, bracket]) await untilRegistered(page, made);

      await page.goto(bracket.link);
      await sees(page, ".bracket", "Final");
      await look(page, "bracket");
      assert.match(await printed(page, "bracket"), /checks out.*Amara has a bye.*Semi-finals.*Final/);
      const slots = () => page.locator("#outcome .bracket > :first-child p").allTextContents();
      const named = await slots();
      await page.goto(`${url}/d/${bracket.id}`);
      await sees(page, "#verdict .warn", "These places on the list were drawn");
      assert.deepEqual(
        (await slots()).map((slot) => FIRST[slot.slice(6) - 1] ?? slot),
        named,
      );
      await assertNothingIsGreen(page);
      await look(page, "positions");

      await page.goto(sample.link);
      await sees(page, "#verdict .warn", "Now add the list");
      await page.setInputFiles("#list", list);
      await sees(page, "#outcome", "Sample");
      assert.equal((await drawn(page)).length, 1000);
      await page.evaluate(() => void (window.print = () => document.body.classList.add("printed")));
      await page.click("#print");
      await page.locator(".printed").waitFor();
      assert.match(await printed(page, "sample", /^Pages: +\d+$/m), /checks out.* 1200\. \p{L}/u);
    });

    check("gives a cheating organiser one result for one ID or link", async (t) => {
      const stalling = Object.assign(await startLiar(t, net.mirrors[1].url), { swallow: 202 });
      const [page, elsewhere] = [await visit(t, url), await visit(t, stalling.url)];
      await loadSpreadsheet(page, 20);
      await loadSpreadsheet(elsewhere, 19);
      const closes = minuteAfter(30);
      const spare = await submit(page, "Car, again", closes);
      const announced = await submit(page, "Car.", closes);
      await page.click("#own-key summary");
      await page.click("#save-key");

      // A second list for the same ID, from this browser, and then from another and through another mirror.
      await loadSpreadsheet(page, 19);
      await page.click("#register");
      await sees(page, "#planning .bad", "from another list");
      await elsewhere.click("#own-key summary");
      await elsewhere.setInputFiles("#load-key", onDisk("wrong.key", "{}"));
      await sees(elsewhere, "#key-status .bad", "not an organiser’s key");
      await elsewhere.setInputFiles("#load-key", await download(page, ".key"));
      await sees(elsewhere, "#key-status", "is used until you close this page");
      const rival = await submit(elsewhere, "Car.", closes);
      assert.equal(rival.id, announced.id);
      await untilRegistered(page, announced);
      await sees(elsewhere, `${NEWEST} .bad`, "This plan does not count");
      await look(elsewhere, "second-plan");

      // Each of these once opened one draw and, when it was pasted, vouched for the other. Now all lead to the first.
      const loser = await visit(t, spare.link);
      await sees(loser, "#verdict .good", "This draw checks out");
      await loser.click("#save-receipt");
      const sparesReceipt = await download(loser, "-receipt.json");
      const [path, fragment] = announced.link.split("#");
      for (const published of [
        `${path}#${fragment.replace("&end", `&ref=${spare.link.split("#")[0]}&draw=${spare.id}&end`)}`,
        `${url}/d/${spare.id}/../${announced.id}?ref=/d/${spare.id}#${fragment}`,
      ]) {
        await loser.goto(spare.link);
        await lookUp(loser, published, "#other-id");
        await sees(loser, "#outcome .facts", announced.id);
        await loser.goto(url);
        await loser.setInputFiles("#receipt", sparesReceipt);
        await loser.fill("#published", published);
        await sees(loser, "#verdict .bad", "not the draw that was published");
        await assertNothingIsGreen(loser);
        assert.deepEqual(await drawn(loser), []);
        await loser.goto(published);
        await sees(loser, "#outcome .facts", announced.id);
      }

      const { link } = announced;
      const [plan, list] = ["plan", "file"].map((name) => part(link, name).toString());
      const forgeries = [
        [`${path}#${spare.link.split("#")[1]}`, "for another draw"],
        [`${path}#${rival.link.split("#")[1]}`, "other entrants than the one that was registered"],
        [withPart(link, "plan", plan.replace("Car", "Cars")), "for another draw"],
        [withPart(link, "file", list.replace("Okafor", "Friend")), "not the list"],
        [withPart(link, "plan", plan.replace(net.chain, "0".repeat(64))), "a different beacon"],
        [withPart(link, "file", Buffer.alloc(50 << 20)), "is damaged"],
        [withPart(link.replace("&end", "&result=x&end"), "result", '{"winners":["A Friend"]}'), "is false"],
        [link.slice(0, -40), "is damaged"],
      ];
      for (const [link, why] of forgeries) {
        await loser.goto(link);
        await sees(loser, "#verdict .bad", why);
        await assertNothingIsGreen(loser);
        assert.deepEqual(await drawn(loser), []);
      }

      const script = "{ const { now } = Date; Date.now = () => now() - 3600_000; }";
      await sees(await visit(t, link, { script }), "#verdict .good", "This draw checks out");
    });

    check("loses nothing if it is closed, and believes no mirror that accepts or refuses", async (t) => {
      const liar = await startLiar(t, url);
      const claims = () => liar.heard.filter(({ method }) => method === "POST").map(({ url }) => url);
      const page = await visit(t, liar.url);
      await loadSpreadsheet(page, 20);
      await page.selectOption("#privacy", "private"); // twenty proofs fit in a link
      liar.swallow = 410;
      const first = await submit(page, "Bicycle");
      const [second, third] = [await submit(page, "Scooter"), await submit(page, "Skates")];
      await client.wait(client.roundAt(closingTime(third.id)) - 5); // it keeps its turn, or the plans would be late
      await sees(page, `${NEWEST} [role=status]`, /Sending it.*status 410.*keeps trying/);
      liar.swallow = 202;
      await sees(page, `${NEWEST} [role=status]`, /Waiting for the members to put it in a block.*in no block up to/);
      await look(page, "waiting");

      // The stamp of a registered draw, given for this one, must not make the organiser think that it is safe.
      const dice = { method: "integers", count: 1, range: { min: 1, max: 6 }, closes: lastMinute() };
      const stranger = draw.Organiser.generate();
      const { bytes: stamp } = await client.register(stranger.sign(stranger.plan(client.chain, dice)));
      liar.tamper = (path, body) => (path.includes("/draws/") ? JSON.stringify({ status: "registered", stamp }) : body);
      await sees(page, `${NEWEST} [role=status]`, /keeps trying/);
      assert.doesNotMatch(await page.innerText(`${NEWEST} [role=status]`), /^Registered/);
      liar.tamper = (_, body) => body;
      assert.equal(new Set(claims()).size, 3, "every try sends the same claim");
      const context = page.context();
      await page.close();

      // Whoever opens a whole link at another mirror gets its plan registered.
      const helper = await visit(t, third.link.replace(liar.url, net.mirrors[1].url));
      await sees(helper, "#verdict .good", "This draw checks out");
      assert.match((await drawn(helper)).join(), /^entry \d+$/i);
      assert.equal((await draw.find(client, first.id)).status, "pending");

      liar.swallow = undefined;
      const again = await context.newPage();
      await again.goto(liar.url);
      for (const title of ["Bicycle", "Scooter", "Skates"])
        await sees(again, ".mine", new RegExp(`^${title}.*Registered`));
      const links = () => again.locator(".mine [id^=link-]").evaluateAll((all) => all.map(({ value }) => value));
      assert.deepEqual(await links(), [third.link, second.link, first.link]);
      assert.ok((await client.stamp(first.id)).claim);
      const sent = claims().length;
      await again.reload();
      await sees(again, "#recent li:nth-child(3)", /./);
      assert.deepEqual(await links(), [third.link, second.link, first.link]);
      assert.equal(claims().length, sent, "a draw that is registered is left alone");
    });

    check("shows a lotto from the ID on a ticket, before and after, and behind a path prefix", async (t) => {
      const organiser = draw.Organiser.generate();
      const drums = [
        { count: 6, min: 1, max: 49, distinct: true },
        { count: 1, min: 0, max: 9, distinct: false },
      ];
      const bets = Array.from({ length: 30 }, (_, i) => `ticket ${i}: 1 2 3 4 5 ${6 + i} + 7`).join("\n");
      const terms = { title: "Lotto", method: "drums", drums, closes: lastMinute() };
      const id = draw.drawId(organiser.plan(client.chain, terms));
      const mirror = await startLiar(t, url, "/beacon/d");
      const page = await visit(t, `${mirror.url}/`, PHONE);
      await look(page, "home-phone");
      await lookUp(page, id.slice(0, 20) + (id[20] === "7" ? "8" : "7") + id.slice(21));
      await sees(page, "#published-trouble", "typing error");
      await lookUp(page, id);
      await sees(page, "#verdict .plain", /Not registered yet.*cannot be before/);
      await sees(page, "#draw-closes", inTokyo(+terms.closes).slice(-4));
      await look(page, "pending-phone");

      const plan = organiser.plan(client.chain, { ...terms, bets: new draw.List(bets, "text") });
      const stamp = await client.register(organiser.sign(plan));
      const { result } = draw.run(client.chain, plan, await client.wait(stamp.round), undefined, { stamp });
      const numbers = () => page.locator(".numbers").allTextContents();
      await sees(page, "#verdict .good", "This draw checks out");
      await page.reload();
      await sees(page, "#draw-rules", "6 different numbers from 1 to 49, and then 1 number from 0 to 9, with 30 bets");
      await sees(page, "#verdict .good", "This draw checks out");
      assert.equal(page.url(), `${mirror.url}/d/${id}`);
      assert.deepEqual(
        await numbers(),
        result.drums.map((drum) => drum.join("")),
      );
      await look(page, "lotto-phone");

      const proofIn = (plan, list, bet) => onDisk("proof.json", JSON.stringify(draw.proveEntry(plan, list, bet)));
      await page.setInputFiles("#list", proofIn(plan, bets, bets.split("\n")[3]));
      await sees(page, ".steps", "ticket 3: 1 2 3 4 5 9 + 7 is entry 4 of the list");
      // A bet that was made afterwards has a good proof too, to a plan with the same ID.
      const winning = `ticket 31: ${result.drums[0].join(" ")}`;
      const afterwards = organiser.plan(client.chain, { ...terms, bets: new draw.List(winning, "text") });
      await removeFiles(page);
      await page.setInputFiles("#list", proofIn(afterwards, winning, winning));
      await sees(page, "#verdict .bad", "other entrants than the one that was registered");
      assert.doesNotMatch(await page.innerText("#check"), /ticket 31/);
      await page.click("#id-alone");
      await sees(page, "#verdict .good", "This draw checks out");

      await page.click("nav [href='#organise']");
      await sees(page, "#organise-title", "Run a draw");
      assert.equal(page.url(), `${mirror.url}/#organise`);
      await page.goto(`${mirror.url}/d/${id.slice(0, -1)}`);
      await sees(page, "#published-trouble", "is not a draw ID");
      await page.goto(`${mirror.url}/d/${await registerSenseless(client)}`);
      await sees(page, "#verdict .bad", /This draw is void.*senseless/);
      await look(page, "void-phone");
    });

    check("registers no form that was changed while it waited for the mirror", async (t) => {
      const mirror = await startLiar(t, url);
      mirror.tamper = () => undefined;
      const page = await visit(t, mirror.url);
      await loadSpreadsheet(page, 20);
      await page.fill("#title", "Confirmed");
      await page.click("#register");
      await sees(page, "#planning", "Waiting for the mirror");
      await page.fill("#title", "Half edi");
      mirror.tamper = (_, body) => body;
      await sees(page, "#chain", net.chain);
      await sees(page, "#planning", "Press Register again");
      await submit(page, "Edited");
      assert.equal(await page.locator("#my-draws > *").count(), 1);
    });

    check(
      "closes as soon as possible unless told otherwise, and says what a later time or a lack of storage needs",
      async (t) => {
        const page = await visit(t, url, { script: `(${catchDownloads})(); indexedDB.open = undefined;` });
        await loadSpreadsheet(page, 20);
        await page.fill("#title", "Soon");
        const earliest = draw.soonestClosing(client.chain);
        await page.click("#register");
        await sees(page, NEWEST, /Soon.*This browser cannot keep the draw/);
        const closes = closingTime((await newest(page)).id);
        assert.ok(closes >= earliest && closes <= draw.soonestClosing(client.chain), closes.toJSON());
        await page.selectOption("#closes", "3600");
        await page.click("#register");
        await page.click("#register-again"); // since it has the first one's title
        await sees(page, "#my-draws > :nth-child(2)", "Soon");
        assert.ok(closingTime((await newest(page)).id) > Date.now() + 3_000_000);
        await sees(page, `${NEWEST} .warn`, /Waiting for its closing time.*open between.*or the draw is void/);
        await page.selectOption("#closes", "");
        for (const past of [lastMinute(), lastMinute() - 3_600_000]) {
          await page.fill("#closes-at", inTokyo(past));
          await page.click("#register");
          await sees(page, "#planning .bad", "closing time has passed");
        }
      },
    );

    check("shows a visitor nothing that a lying mirror says", async (t) => {
      const organiser = draw.Organiser.generate();
      const dice = { method: "integers", count: 9, range: { min: 1, max: 6 }, closes: lastMinute() };
      const [plan, other] = ["ours", "other"].map((name) => organiser.plan(client.chain, { ...dice, name }));
      const id = draw.drawId(plan);
      const before = await client.stamp(id);
      const [stamp, othersStamp] = await Promise.all(
        [plan, other].map((plan) => client.register(organiser.sign(plan))),
      );
      await client.wait(Math.max(stamp.round, before.through));

      const liar = await startLiar(t, url);
      const page = await visit(t, liar.url);
      const withStamp = (bytes) => (path, body) =>
        path.includes("/draws/") ? JSON.stringify({ ...JSON.parse(body), status: "void", stamp: bytes }) : body;
      const falseRound = (path, body) =>
        path.includes(`/rounds/${stamp.round}`) ? body.replace(/(?<="randomness":")\w+/, "f".repeat(64)) : body;
      const lies = [
        [withStamp(before.bytes), "#verdict .warn", /Not registered as of.*may be over/],
        [withStamp(othersStamp.bytes), "#wait-trouble .bad", "false answer"],
        [
          withStamp(stamp.bytes.replace(stamp.claim.numbers, stamp.claim.numbers.replace("09", "08"))),
          "#wait-trouble .bad",
          "not the one in the block",
        ],
        [(path, body) => (path.includes("/draws/") ? undefined : body), "#verdict .warn", "has not answered yet"],
        [falseRound, "#wait-trouble .bad", "the value is not the one"],
      ];
      for (const [i, [tamper, where, what]] of lies.entries()) {
        liar.tamper = tamper;
        await page.goto(`${liar.url}/d/${id}`);
        await sees(page, where, what);
        await assertNothingIsGreen(page);
        assert.equal(await page.locator(".numbers").count(), 0);
        if (i === 0) await look(page, "stale");
      }
      await look(page, "false-round");
      liar.tamper = withStamp(stamp.bytes);
      await sees(page, "#verdict .good", "This draw checks out");

      const copy = await visit(t, new URL("../index.html", import.meta.url).href, { allowed: url });
      await lookUp(copy, `${liar.url}/d/${id}`);
      await sees(copy, "#verdict .warn", "needs a mirror");
      await lookUp(copy, url, "#mirror");
      await sees(copy, "#verdict .warn", /not shown to be fair.*only the mirror’s word/);
      await lookUp(copy, net.chain, "#trusted");
      await sees(copy, "#verdict .good", "This draw checks out");
      assert.equal(await copy.textContent(".numbers"), await page.textContent(".numbers"));
    });
  });
}
