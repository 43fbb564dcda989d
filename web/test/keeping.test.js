// What an organiser's browser must never lose, leak or misread. No claim leaves these tests, so they wait for no block.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test } from "node:test";
import { inflateSync } from "node:zlib";
import { Organiser } from "../../js/dist/draw/index.js";
import { startDevnet } from "../../js/test/live/devnet.js";
import { inTokyo, launch, minuteAfter, open, sees, startLiar } from "./browser.js";

const NAMES = ["Amara", "Bruno", "Chen", "Dalia"];
const NEWEST = "#my-draws > .mine:first-of-type";
const fileIn = (link) => inflateSync(Buffer.from(/&file=([\w-]+)/.exec(link)[1], "base64url")).toString();
const links = (page) => page.locator(".mine [id^=link-]").evaluateAll((all) => all.map(({ value }) => value));

/** While `window.failing` names a request to storage, that request fails as it does on a full or a bad disk. */
function breakableStorage() {
  for (const method of ["put", "getAll"]) {
    const real = IDBObjectStore.prototype[method];
    IDBObjectStore.prototype[method] = function (...args) {
      const request = real.apply(this, args);
      if (window.failing === method) this.transaction.abort();
      return request;
    };
  }
}
const fail = (page, method) => page.evaluate((method) => void (window.failing = method), method);

describe("an organiser's draws", { timeout: 300_000 }, () => {
  let net, browser, closes;
  before(async () => {
    const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
    [net, browser] = await Promise.all([startDevnet("--members=4", ...quick), launch()]);
    closes = inTokyo(minuteAfter(3600));
  });
  after(() => Promise.all([browser?.close(), net?.stop()]));

  async function visit(t) {
    const mirror = Object.assign(await startLiar(t, net.mirrors[0].url), { swallow: 202 });
    const page = await open(t, browser, mirror.url, { script: breakableStorage });
    page.on("dialog", (dialog) => dialog.accept());
    return page;
  }

  async function load(page, lines, name = "list.txt") {
    await page.setInputFiles("#entrants", { name, mimeType: "text/plain", buffer: Buffer.from(lines.join("\n")) });
    await sees(page, "#reading", /\d entrants/);
  }

  async function press(page, title) {
    await page.fill("#title", title);
    await page.selectOption("#closes", "");
    await page.fill("#closes-at", closes);
    await page.click("#register");
    await page.locator("#planning .busy").waitFor({ state: "detached" });
  }

  async function submit(page, title, names = NAMES) {
    await load(page, names);
    await press(page, title);
    return (await links(page))[0];
  }

  async function forget(page, title) {
    const card = page.locator(".mine", { hasText: new RegExp(`^${title}`) });
    await card.locator("[id^=forget-]").click();
    await card.waitFor({ state: "detached" });
  }

  test("a draw that is forgotten in one tab is given up in every other", async (t) => {
    const page = await visit(t);
    const link = await submit(page, "Gala");
    const [other, linked] = [await page.context().newPage(), await page.context().newPage()];
    await Promise.all([other.goto(page.url()), linked.goto(link)]);
    await sees(other, ".mine", "Gala");
    await sees(linked, "#draw-title", "Gala");
    await forget(page, "Gala");
    await linked.waitForURL(link.split("#")[0]); // it has dropped the signed plan, and so cannot send it
    await other.locator(".mine").waitFor({ state: "detached" });
    const corrected = await submit(page, "Gala", [...NAMES, "Grace"]);
    await sees(other, ".mine", "Gala");
    assert.deepEqual(await links(other), [corrected]);
  });

  test("a failed read of storage lets no plan take another's place", async (t) => {
    const page = await visit(t);
    const first = await submit(page, "Gala");
    await page.addInitScript(`window.failing = "getAll";`);
    await page.reload();
    await submit(page, "Gala", [...NAMES, "Grace"]);
    const again = await page.context().newPage();
    await again.goto(page.url());
    await sees(again, ".mine", "Gala");
    assert.deepEqual(await links(again), [first]);
    await sees(page, "#planning .bad", "from another list");
    await sees(page, "#my-draws", "cannot read the draws that it keeps");
  });

  test("a draw that full storage refuses stays, and is kept once there is room", async (t) => {
    const page = await visit(t);
    await submit(page, "Old");
    await fail(page, "put");
    const link = await submit(page, "New");
    await sees(page, NEWEST, "cannot keep the draw");
    await submit(page, "New", [...NAMES, "Grace"]);
    assert.match(await page.innerText("#planning"), /from another list/);
    await fail(page, undefined);
    await forget(page, "Old");
    await page.reload();
    await sees(page, "#state", "verified");
    assert.deepEqual(await links(page), [link]);
  });

  test("a draw's link is saved as a file, since a browser may clear its storage", async (t) => {
    const page = await visit(t);
    const saved = page.waitForEvent("download", (file) => file.suggestedFilename() === "gala-link.txt");
    const link = await submit(page, "Gala");
    assert.equal(readFileSync(await (await saved).path(), "utf8"), `${link}\n`);
  });

  test("a private draw's link is not saved under the name of one that shows the entrants", async (t) => {
    const page = await visit(t);
    const saved = [];
    await load(page, NAMES);
    for (const privacy of ["public", "private"]) {
      await page.selectOption("#privacy", privacy);
      const file = page.waitForEvent("download", (file) => file.suggestedFilename().includes("-link"));
      await press(page, "Hospice");
      saved.push((await file).suggestedFilename());
    }
    assert.deepEqual(saved, ["hospice-link.txt", "hospice-link-without-names.txt"]);
  });

  test("no draw is made by Enter, for a blank title, or twice without a word", async (t) => {
    const page = await visit(t);
    await load(page, NAMES);
    await press(page, "   ");
    await sees(page, "#planning .bad", "needs a title");
    await page.fill("#title", "Gala");
    await page.press("#title", "Enter");
    assert.equal(await page.innerText("#planning"), "");
    await page.selectOption("#closes", "3600");
    await page.click("#register");
    await sees(page, NEWEST, /Gala.*1 winner from 4 entrants.*The draw is not before/);
    // With another key the same form gives another ID, as it does a minute later.
    await page.setInputFiles("#load-key", {
      name: "key",
      mimeType: "text/plain",
      buffer: Buffer.from(Organiser.generate().keyFile()),
    });
    await page.locator("#key-status", { hasText: "is used until" }).waitFor({ state: "attached" });
    await page.click("#register");
    await sees(page, "#planning .warn", "You have made this draw already");
    assert.equal((await links(page)).length, 1);
    await page.click("#register-again");
    await sees(page, ".mine + .mine", "Gala");
  });

  test("a second draw of one title is asked about, though its list and its time are others", async (t) => {
    const page = await visit(t);
    await submit(page, "Gala");
    await load(page, [...NAMES, "Grace"]);
    await page.fill("#closes-at", inTokyo(minuteAfter(7200)));
    await page.click("#register");
    await sees(page, "#planning .warn", "You have made this draw already");
    assert.equal((await links(page)).length, 1);
  });

  test("a series has only the 256 blocks of its claim, however late its first draw is", async (t) => {
    const page = await visit(t);
    await page.click("#start-lotto");
    await page.selectOption("#method", "series");
    await press(page, "Keno");
    await sees(page, NEWEST, "You have until");
    const [, day, time] = /You have until (.*) at (.*)\./.exec(await page.innerText(`${NEWEST} [role=status]`));
    assert.ok(Date.parse(`${day} ${time}`) < Date.now() + 256 * 2000, `it has until ${day} at ${time}`);
  });

  test("an announced lotto takes no early bets by way of the form, even in another tab", async (t) => {
    const page = await visit(t);
    await page.click("#start-lotto");
    const other = await page.context().newPage();
    await other.goto(page.url());
    await sees(other, "#chain", net.chain);
    await press(page, "Lotto");
    await sees(page, "#announced", "Announced");
    await other.click("#start-lotto");
    for (const tab of [page, other]) {
      await tab.selectOption("#bets", "now");
      await tab.setInputFiles("#entrants", {
        name: "bets.txt",
        mimeType: "text/plain",
        buffer: Buffer.from("T1 1 2 3 4 5 6"),
      });
      await sees(tab, "#reading", /^1 bet/);
      await press(tab, "Lotto");
      await sees(tab, "#planning .bad", "You have announced this lotto");
      assert.deepEqual(await links(tab), []);
    }
  });

  test("draws are shown while the mirror gives no answer", async (t) => {
    const page = await visit(t);
    const link = await submit(page, "Gala");
    await page.route("**/v1/**", (route) => route.fulfill({ status: 503 }));
    await page.reload();
    await sees(page, ".mine", "Not known to be registered");
    assert.deepEqual(await links(page), [link]);
  });

  test("a key that cannot be read is not overwritten", async (t) => {
    const page = await visit(t);
    const damaged = '{"seed": "00';
    await page.evaluate((text) => localStorage.setItem("tallyglass.key", text), damaged);
    await submit(page, "Gala");
    assert.equal(await page.evaluate(() => localStorage.getItem("tallyglass.key")), damaged);
    await sees(page, "#key-status", "save it now");
  });

  test("Private gives a link with no names, after Public or a look at a bracket", async (t) => {
    const page = await visit(t);
    assert.match(fileIn(await submit(page, "Clinic")), /Amara/);
    await page.selectOption("#privacy", "private");
    assert.doesNotMatch(fileIn(await submit(page, "Clinic")), /Amara/);
    await page.selectOption("#method", "bracket");
    await submit(page, "Ward");
    assert.match(await page.innerText("#planning"), /list must be public/);
    await page.selectOption("#method", "winners");
    await submit(page, "Ward");
    await page.reload();
    await sees(page, ".mine", "Ward");
    assert.deepEqual(
      (await links(page)).map((link) => /Amara/.test(fileIn(link))),
      [false, false],
    );
  });
});
