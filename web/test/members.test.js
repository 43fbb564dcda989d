// The page on a made-up chain with many handovers, whose last comes while the page is open.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import { makeDocuments, serve } from "../../js/test/delivery/mirror.js";
import { inspect, launch, open, sees } from "./browser.js";

const html = readFileSync(new URL("../index.html", import.meta.url), "utf8");
const read = (name) => JSON.parse(readFileSync(new URL(`../../docs/vectors/${name}.json`, import.meta.url)));
const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true, colorScheme: "dark" };

describe("the page's members", { timeout: 300_000 }, () => {
  let browser, made, perBlock;
  before(async () => {
    made = { ...makeDocuments({ members: 40, handovers: 10, rounds: 0 }), "/": html };
    const { cap, rounds_per_epoch } = JSON.parse(made["/v1/info"]).genesis;
    perBlock = cap * rounds_per_epoch;
    Object.assign(made, makeDocuments({ members: 40, handovers: 10, from: 9 * perBlock - 15, rounds: perBlock + 45 }));
    browser = await launch();
  });
  after(() => browser?.close());

  /** Opens the page when a round is due. The script sets its clock to that time, and its workers' too. */
  async function visit(t, documents, from, options) {
    const served = { ...documents };
    const mirror = await serve(served, { from, lead: 0 });
    const clock = `{const now = Date.now; Date.now = () => now() + ${mirror.ahead};}`;
    const script = `${clock} globalThis.Blob = class extends Blob { constructor(parts, ...rest) { super([${JSON.stringify(clock)}, ...parts], ...rest); } };`;
    return { served, page: await open(t, browser, mirror.url, { ...options, script }) };
  }

  test("shows who joined, left and renewed, and when", async (t) => {
    for (const [name, options] of Object.entries({ members: {}, "members-phone": PHONE })) {
      const { page } = await visit(t, made, 10 * perBlock + 1, options);
      await sees(page, "#state", "Verified in your browser");
      await sees(page, ".changes > li:first-child .joined", "newcomer-010");
      const newest = page.locator(".changes > li").first();
      const { genesis_unix_ms, period_ms } = JSON.parse(made["/v1/info"]).genesis;
      const due = new Date(genesis_unix_ms + (10 * perBlock + 1) * period_ms);
      assert.ok(
        (await newest.innerText()).includes(due.toLocaleTimeString("en-GB", { timeZone: "Asia/Tokyo" }).slice(1)),
      );
      assert.match(await newest.innerText(), new RegExp(`From round ${10 * perBlock + 1}, with 40 members`));
      assert.deepEqual(await newest.locator(".left li").allTextContents(), ["member-001"]);
      assert.equal(await newest.locator(".renewed li").count(), 12);
      assert.equal(await page.locator(".changes > li").count(), 10);
      assert.deepEqual((await page.locator(".sitting li").allTextContents()).slice(-2), [
        "newcomer-005",
        "newcomer-010",
      ]);
      await inspect(page, name);
    }
  });

  test("follows a handover while it is open, and remembers it", async (t) => {
    // The page needs handover 10 only when it comes to the seal of block 10.
    const early = { ...made, handovers: made.handovers.slice(0, 9) };
    const { page, served } = await visit(t, early, 9 * perBlock - 8);
    await sees(page, ".changes > li:first-child", `Agreed, and takes effect at round ${9 * perBlock + 1}`);
    served.handovers = made.handovers;
    await sees(page, ".changes > li:first-child .joined", "newcomer-010");
    await sees(page, ".changes > li:nth-child(2)", `From round ${9 * perBlock + 1}`);
    assert.equal(await page.innerText("#warnings"), "");

    served.handovers = early.handovers;
    await page.reload();
    await sees(page, "#warnings", "lacks a change of members");
    assert.equal(await page.innerText("#number"), "–");
  });

  test("shows no name that the members did not sign", async (t) => {
    const [name, other] = ["newcomer-010", "newcomer-666"].map((text) => Buffer.from(text).toString("hex"));
    const handovers = made.handovers.map((handover) => handover.replace(name, other));
    const { page } = await visit(t, { ...made, handovers }, 10 * perBlock + 1);
    await sees(page, "#warnings", /sent a false answer.*changes are not the handover's/);
    await sees(page, ".changes > li:first-child", "has not said yet who changed");
    assert.doesNotMatch(await page.textContent("main"), /newcomer-666/);
  });

  test("stops if the members' keys have signed two lineages", async (t) => {
    const input = (file, name) => read(file).find((c) => c.name === name).input;
    const documents = {
      "/": html,
      "/v1/info": JSON.stringify(read("chains/changing")),
      "/v1/epochs/2/seal": input("seal", "evidence of a renewed committee"),
      handovers: read("chains/changing-lineage").handovers.slice(0, 1),
    };
    // Whenever the page asks for the latest round, it gets round 8. Round 9's seal then needs more of the lineage.
    for (let round = 8; round < 99; round++)
      documents[`/v1/rounds/${round}`] = input("round", "the header of a handover");
    const { page, served } = await visit(t, documents, 9);
    await sees(page, ".changes .renewed", "member-004");
    await sees(page, "#number", "8");
    await page.fill("#round", "8");
    await page.press("#round", "Enter");
    await sees(page, "#found-status", "Round 8 is verified");
    const other = await page.context().newPage(); // which hears nothing from the mirror but its genesis
    await other.route(/\/v1\/(?!info)/, (route) => route.abort());
    await other.goto(page.url());
    await sees(other, "#chain", JSON.parse(documents["/v1/info"]).chain);
    await page.bringToFront();
    served.handovers = JSON.parse(input("lineage", "a second successor")).handovers;
    served["/v1/epochs/4/seal"] = input("seal", "evidence of a larger committee");
    served["/v1/rounds/9"] = input("round", "after renewals");
    await sees(page, "#warnings .bad", "This beacon has two histories");
    assert.equal(await page.innerText("#number"), "–");
    await sees(page, "#found-status", "This beacon has two histories");
    assert.equal(await page.innerText("#found"), "");
    await inspect(page, "conflict");
    await sees(other, "#warnings .bad", "This beacon has two histories");

    // The mirror now shows only the lineage that the page saw first, which may be the false one.
    Object.assign(served, documents);
    await page.reload();
    await sees(page, "#warnings .bad", "This beacon has two histories");
  });
});
