// No draw closes in the past, whatever the organiser's clock and mirror say.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import * as draw from "../../js/dist/draw/index.js";
import { Client, closingTime } from "../../js/dist/index.js";
import { startDevnet } from "../../js/test/live/devnet.js";
import { assertNothingIsGreen, inspect, inTokyo, launch, open, sees, slowClock, startLiar } from "./browser.js";

const LIST = { name: "list.txt", mimeType: "text/plain", buffer: Buffer.from("Amara\nBruno\nChen\nDalia\n") };

describe("a closing time", { timeout: 300_000, concurrency: 4 }, () => {
  let net, client, browser;
  before(async () => {
    const quick = "--period 1s --rounds-per-epoch 1 --epochs-per-block 2 --lookahead 6s --timeout 1s".split(" ");
    [net, browser] = await Promise.all([startDevnet("--members=4", ...quick), launch()]);
    client = await Client.connect(net.chain, [net.mirrors[0].url]);
  });
  after(() => Promise.all([browser?.close(), net?.stop()]));

  async function organise(t, script, tamper) {
    const mirror = await startLiar(t, net.mirrors[0].url);
    if (tamper) mirror.tamper = tamper;
    const page = await open(t, browser, mirror.url, { script });
    await page.setInputFiles("#entrants", LIST);
    await page.fill("#title", "Raffle");
    await sees(page, "#chain", net.chain);
    return { page, mirror };
  }

  const overdue = (head) => ((head.status = 503), '{"overdue":true}');
  const hiding = (paths) => (path, body, head) => (paths.test(path) ? overdue(head) : body);

  for (const [how, tamper] of Object.entries({
    "is honest": undefined,
    "hides the latest round": hiding(/\/rounds\/latest$/),
    "hides every round": hiding(/\/rounds\//),
  })) {
    for (const delay of [0, 3600]) {
      test(`is ${delay} s ahead or more if the clock is slow, and the mirror ${how}`, async (t) => {
        const { page } = await organise(t, slowClock(5 * 3600), tamper);
        await page.selectOption("#closes", String(delay));
        const pressed = Date.now();
        await page.click("#register");
        await sees(page, ".mine", "Raffle");
        const closes = closingTime(await page.inputValue(".mine [id^=id-]"));
        assert.ok(closes > pressed + 1000 * delay, `it closes at ${closes.toJSON()}`);
      });
    }
  }

  test("is on a page that sees a mirror die, though the clock is slow", async (t) => {
    const { page, mirror } = await organise(t, slowClock(300));
    await sees(page, "#warnings", "Your clock seems to be slow");
    mirror.tamper = () => undefined;
    await sees(page, "#warnings", "not giving new rounds");
  });

  test("is on a page that does not blame a sound mirror for a fast clock", async (t) => {
    const { page } = await organise(t, slowClock(-300));
    await sees(page, "#warnings", /Rounds are coming.*Your clock may be fast/);
  });

  test("is refused if it has passed, though a slow clock has not reached it", async (t) => {
    const { page } = await organise(t, slowClock(3600), hiding(/\/rounds\//));
    await page.selectOption("#closes", "");
    await page.fill("#closes-at", inTokyo(Date.now()).slice(0, 16));
    await page.click("#register");
    await sees(page, "#planning .bad", "closing time has passed");
    assert.equal(await page.locator(".mine").count(), 0);
  });

  test("is not chosen while the members cannot confirm the time", async (t) => {
    const { page, mirror } = await organise(t, slowClock(3600));
    mirror.swallow = 202;
    await page.click("#register");
    await sees(page, "#planning", /Checking the time.*Your clock is slow/);
    await inspect(page, "slow-clock");
    await page.fill("#title", "Half edi");
    await sees(page, "#planning", "Press Register again");
    assert.equal(await page.locator(".mine").count(), 0);
  });

  test("that passes before the plan is registered is amber for its organiser too", async (t) => {
    const mirror = Object.assign(await startLiar(t, net.mirrors[0].url), { swallow: 202 });
    const page = await open(t, browser, mirror.url);
    await page.setInputFiles("#entrants", LIST);
    await page.fill("#title", "Late");
    await page.click("#register");
    const closes = closingTime(await page.inputValue(".mine [id^=id-]"));
    await client.wait(client.roundAt(+closes + 12_000)); // which is two lookaheads
    mirror.swallow = undefined;
    await page.reload();
    await sees(page, ".mine .warn", "Registered, but after its closing time");
  });

  // A clock and a mirror that are equally far behind look just like the past, until a stamp comes. A new chain has no such
  // past to replay, so the workers' answer about the time is replaced by what they would then give.
  test("that was false after all is red for its organiser, and green only on a reader's word", async (t) => {
    const fooled = `{ const { postMessage } = Worker.prototype;
      Worker.prototype.postMessage = function (message, ports) {
        if (message.job === "provenNow") ports[0].postMessage({ value: Date.now() });
        else postMessage.call(this, message, ports); }; }`;
    const { page } = await organise(t, slowClock(240) + fooled);
    await page.click("#register");
    await sees(page, ".mine .bad", "had closed before it was made");
    const link = await page.inputValue(".mine [id^=link-]");
    for (const address of [link, link.split("#")[0]]) {
      const visitor = await open(t, browser, address, { hadId: false });
      await visitor.setInputFiles("#list", LIST);
      await sees(visitor, "#files", "List, checked");
      await sees(visitor, "#verdict .warn", /not shown to be fair.*only after its closing time/);
      await assertNothingIsGreen(visitor);
      if (address === link) await inspect(visitor, "registered-late");
      await visitor.click("#had-id");
      await sees(visitor, "#verdict .good", "This draw checks out");
    }
    assert.equal((await draw.find(client, await page.inputValue(".mine [id^=id-]"))).status, "drawn");
  });
});
