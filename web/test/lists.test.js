// Lists as people have them, on their way to a plan. The rules of an import have vectors of their own, so this is about
// what the organiser sees, answers and gets.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { inflateSync } from "node:zlib";
import { strToU8, zipSync } from "../../js/node_modules/fflate/esm/index.mjs";
import { startDevnet } from "../../js/test/live/devnet.js";
import { answer, catchDownloads, inspect, launch, launchFirefox, open, sees, startLiar } from "./browser.js";

const PHONE = { viewport: { width: 360, height: 740 } };
const part = (link, name) => inflateSync(Buffer.from(new RegExp(`[#&]${name}=([\\w-]+)`).exec(link)[1], "base64url"));

function workbook(rows) {
  const cell = (value, at) =>
    typeof value === "number"
      ? `<c r="${at}"><v>${value}</v></c>`
      : `<c r="${at}" t="inlineStr"><is><t>${value}</t></is></c>`;
  const row = (cells, i) =>
    `<row r="${i + 1}">${cells.map((value, k) => cell(value, "ABC"[k] + (i + 1))).join("")}</row>`;
  const schema = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
  const parts = {
    "xl/workbook.xml": `<workbook xmlns:r="${schema}"><sheets><sheet name="A" sheetId="1" r:id="a"/></sheets></workbook>`,
    "xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="a" Type="${schema}/worksheet" Target="worksheets/sheet1.xml"/></Relationships>`,
    "xl/worksheets/sheet1.xml": `<worksheet><sheetData>${rows.map(row).join("")}</sheetData></worksheet>`,
  };
  return zipSync(Object.fromEntries(Object.entries(parts).map(([name, xml]) => [name, strToU8(xml)])));
}

let net;
before(async () => {
  const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
  net = await startDevnet("--members=4", ...quick);
});
after(() => net?.stop());

describe("an organiser's list", { concurrency: 2 }, () => {
  testsIn("chromium", launch);
  testsIn("firefox", launchFirefox);
});

function testsIn(brand, start) {
  describe(`in ${brand}`, { timeout: 300_000, concurrency: 1 }, () => {
    let browser;
    before(async () => (browser = await start()));
    after(() => browser?.close());

    async function visit(t, options) {
      const mirror = Object.assign(await startLiar(t, net.mirrors[0].url), { swallow: 202 });
      return open(t, browser, mirror.url, { script: catchDownloads, ...options });
    }

    async function load(page, name, content) {
      await page.setInputFiles("#entrants", { name, mimeType: "text/plain", buffer: Buffer.from(content) });
      await sees(page, "#entrants-name", name);
      await sees(page, "#reading .notice:not(.busy)", /./);
    }

    /** Registers the draw, and gives the text of each file that the page has saved. */
    async function register(page, title) {
      await page.fill("#title", title);
      await page.click("#register");
      await sees(page, ".mine summary", title);
      const texts = () =>
        Promise.all(Object.entries(window.saved).map(async ([name, file]) => [name, await file.text()]));
      return Object.fromEntries(await page.evaluate(texts));
    }

    test("shows every doubt at once, and registers nothing until each has its answer", async (t) => {
      const page = await visit(t, PHONE);
      const rows = "Fair;\n;\nName;Weight\nAda;3\nBen;5\nCy;0\nDi;4\nEve;9\n#REF!;1\nben;2\nSold;24\n";
      await load(page, "fair.csv", rows);
      await sees(page, ".questions", /3 questions.*#REF!.*Sold.*"ben"/);
      await sees(page, ".left-out", /Row 1, “Fair”.*Row 3.*Row 6, “Cy \| 0”/);
      await inspect(page, `${brand}-questions-phone`);
      await answer(page, /Leave out all 2/);
      await page.fill("#title", "Fair");
      await page.click("#register");
      await sees(page, "#planning", "First answer the questions");
      await answer(page, /Only the first row/);
      await page.locator(".answers button").last().click();
      await answer(page, /add up/);
      await sees(page, "#reading", /^4 entrants, who hold 23 tickets/);
      await sees(page, ".left-out", /5 rows left out.*#REF!.*Sold/);
      await sees(page, ".left-out", /1 row added.*ben/);
      await inspect(page, `${brand}-answered-phone`);
      assert.equal((await register(page, "Fair"))["fair-list.csv"], "name,weight\nAda,3\nBen,7\nDi,4\nEve,9\n");

      await load(page, "again.csv", rows);
      await sees(page, ".questions", "3 questions");
    });

    test("asks about a first row, and a private draw publishes no cell", async (t) => {
      const page = await visit(t);
      await load(page, "guests.csv", "Odile,Paris\nPedro,Porto\nQuinn,Leeds\n");
      await answer(page, /It is an entrant/);
      await answer(page, /^"column 1", such as "Odile"$/);
      await sees(page, "#reading", /^3 entrants/);
      await page.selectOption("#privacy", "private");
      const { "ward-list-keep-private.csv": list, ...published } = await register(page, "Ward");
      assert.equal(list, "name,weight\nOdile,1\nPedro,1\nQuinn,1\n");
      const link = await page.inputValue(".mine [id^=link-]");
      const all = JSON.stringify(published) + part(link, "plan") + part(link, "file");
      assert.doesNotMatch(all, /Odile|Pedro|Quinn|Paris|Porto|Leeds/);

      await page.reload();
      await page.click(".mine [id^=list-]");
      assert.equal(await page.evaluate(() => window.saved["ward-list-keep-private.csv"].text()), list);
    });

    test("takes a workbook, and pasted names that stay text", async (t) => {
      const page = await visit(t);
      await load(
        page,
        "book.xlsx",
        workbook([
          ["Name", "Tickets"],
          ["Zoë", 2],
          ["李雷", 7],
        ]),
      );
      await answer(page, /"Tickets"/);
      await sees(page, "#first-rows", "Zoë2李雷7");
      assert.equal((await register(page, "Book"))["book-list.csv"], "name,weight\nZoë,2\n李雷,7\n");

      await page.fill("#pasted", "Ada\n=A1\n@ben\n");
      await sees(page, "#reading", /^3 entrants/);
      assert.equal((await register(page, "Paste"))["paste-list.csv"], 'name,weight\nAda,1\n" =A1",1\n" @ben",1\n');
      await load(page, "broken.xlsx", workbook([["Name"]]).subarray(0, 99));
      await sees(page, "#reading .bad", "no sound .xlsx workbook");
    });

    test("has the organiser confirm the count and both ends, and leave either out", async (t) => {
      const page = await visit(t, { ...PHONE, confirms: false });
      await page.fill("#pasted", "Kerhon Jäsen\nAda Lee\nBen Wu\nCy Rao\nFine Elenco");
      await sees(page, "#reading", /^5 entrants/);
      await page.fill("#title", "Клуб");
      await page.fill("#count", "4");
      for (const [question, choice] of [
        [/5 entrants.*Kerhon Jäsen.*Fine Elenco/, "#drop-first"],
        [/4 entrants.*Ada Lee.*Fine Elenco/, "#drop-last"],
        [/3 entrants.*Ada Lee.*Cy Rao.*last places stay empty/, "#confirm-list"],
      ]) {
        await page.click("#register");
        await sees(page, "#planning", question);
        assert.equal(await page.locator(".mine").count(), 0);
        if (choice === "#drop-first") await inspect(page, `${brand}-confirm-phone`);
        await page.click(choice);
      }
      await sees(page, ".mine summary", "Клуб");
      const list = await page.evaluate(() => window.saved["клуб-list.csv"].text());
      assert.equal(list, "name,weight\nAda Lee,1\nBen Wu,1\nCy Rao,1\n");
    });

    test("asks about a header under a title, and about a rival for the names or the tickets", async (t) => {
      const page = await visit(t);
      await load(page, "a.csv", "Spring Raffle 2027\nMember Name\nAda Lee\nBen Wu\nCy Rao\nTotal: 3\n");
      await answer(page, /It holds titles/);
      await page.locator(".questions li", { hasText: "Member Name" }).getByText("Leave it out").click();
      await answer(page, /Leave it out/);
      await sees(page, "#reading", /^3 entrants/);
      await load(page, "b.csv", "Nome;Cognome;Weight;Biglietti\nAda;Lee;61;1 biglietto\nAda;Wu;74;3 biglietti\n");
      await answer(page, /"Nome".*with "Cognome"/);
      await answer(page, /"Biglietti"/);
      await sees(page, "#first-rows", "Ada Lee1Ada Wu3");
      await load(
        page,
        "c.xlsx",
        workbook([
          ["Name", "Weight"],
          ["Zoë", 2.9999999999999996],
        ]),
      );
      await sees(page, "#first-rows", "Zoë3");
    });

    if (brand === "chromium")
      test("asks which is meant of a time that comes twice", async (t) => {
        for (const [turn, id] of [
          ["The first", /^20991025-0030/],
          ["The second", /^20991025-0130/],
        ]) {
          const page = await visit(t, { timezoneId: "Europe/London" });
          await load(page, "names.txt", "Ada\nBen\nCy\n");
          await page.selectOption("#closes", "");
          await page.fill("#closes-at", "2099-10-25T01:30");
          await page.fill("#title", "Autumn");
          await page.selectOption("#closes-at-turn:invalid", turn);
          await page.click("#register");
          assert.match(await page.inputValue(".mine [id^=id-]"), id);
        }
      });

    test("lets a column of weights be switched off", async (t) => {
      const page = await visit(t);
      await load(page, "judo.csv", "Name,Weight\nAda,61\nBen,90\nCy,74\n");
      await sees(page, "#reading", "225 tickets");
      await page.selectOption("#weight-column", "none");
      await sees(page, "#reading", /^3 entrantsIt was read/);
      await page.selectOption("#method", "bracket");
      assert.equal((await register(page, "Judo"))["judo-list.csv"], "name,weight\nAda,1\nBen,1\nCy,1\n");
    });
  });
}
