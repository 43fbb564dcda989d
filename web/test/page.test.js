import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startDevnet } from "../../js/test/live/devnet.js";
import { assertNothingIsGreen, drop, inspect, launch, open, removeFiles, sees, startLiar, tabTo } from "./browser.js";

const saved = new URL("../index.html", import.meta.url);
const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors/draws.json", import.meta.url)));
const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };
const PEOPLE = ["Amara Okafor", "Bruno Silva", "Chen Wei", "Dalia Haddad", "Elin Strand", "Farid Rahimi"];
PEOPLE.push("Grace Mwangi", "Hana Novák", "Iker Etxeberria", "Jun Takeda", "Zoë Laurent");
const MARKUP = '<img src=x onerror="alert(1)">';

const file = (name, text) => ({ name, mimeType: "text/plain", buffer: Buffer.from(text) });
const shown = async (page) => Number((await page.innerText("#number")).replaceAll(",", ""));

describe("the page", { timeout: 600_000 }, () => {
  let net, browser, url;
  const hashes = {};
  const path = (name) => join(net.dir, name);
  const read = (name) => readFileSync(path(name), "utf8");
  const served = (rest) => fetch(`${url}/v1/rounds/${rest}`).then((response) => response.json());

  async function give(page, receipt, list) {
    await removeFiles(page);
    await page.setInputFiles("#receipt", receipt.name ? receipt : path(receipt));
    if (list) await page.setInputFiles("#list", list.name ? list : path(list));
  }

  async function find(page, selector, text) {
    await page.fill(selector, text);
    await page.press(selector, "Enter");
  }

  // The receipts are made by the Go command, as an organiser would.
  before(async () => {
    net = await startDevnet("--members=7", "--rounds-per-epoch=3");
    browser = await launch();
    url = net.mirrors[0].url;
    writeFileSync(path("tickets.csv"), "name,weight\n" + PEOPLE.map((name, i) => `${name},${1 + (i % 4)}\n`).join(""));
    writeFileSync(path("seats.csv"), "name,tickets\nAnn,1\nBo,9\n");
    writeFileSync(path("flat.txt"), "Ann,1\nBo,9\n");
    writeFileSync(path("players.txt"), PEOPLE.join("\n"));
    writeFileSync(path("many.txt"), [MARKUP, ...Array.from({ length: 200_000 }, (_, i) => `invoice ${i}`)].join("\n"));
    writeFileSync(path("excel.csv"), "Name;Weight\r\nZoë;2\r\nAnn;1\r\n", "latin1");
    const draws = {
      raffle: ["--entrants=tickets.csv", "--winners=3", "--alternates=2", "--title=Spring raffle"],
      cup: ["--entrants=players.txt", "--bracket", "--seeds=2", "--title=Club cup"],
      audit: [
        "--entrants=many.txt",
        "--doubtful-rows=keep",
        "--sample=1500",
        "--extensions=500,1500",
        `--title=${MARKUP}`,
      ],
      seats: ["--entrants=seats.csv", "--winners=1", "--weight-column=none"],
      flat: ["--entrants=flat.txt", "--format=text", "--winners=1"],
      lotto: ["--integers=6", "--max=49", "--distinct"],
      drums: ["--drum=5 of 69", "--drum=1 of 26"],
      excel: ["--entrants=excel.csv", "--encoding=windows-1252", "--sample=3", "--with-replacement"],
    };
    const go = (verb, ...args) => net.tallyglass("draw", verb, `--chain=${net.chain}`, `--url=${url}`, ...args).trim();
    for (const [name, flags] of Object.entries(draws)) {
      hashes[name] = go("commit", ...flags, "--unregistered", "--in=12s", `--out=${name}-plan.json`);
    }
    for (const [name, [list]] of Object.entries(draws)) {
      go("run", ...(list.startsWith("--entrants") ? [list] : []), `--out=${name}.json`, `${name}-plan.json`);
    }
  });
  after(() => Promise.all([browser?.close(), net?.stop()]));

  test("is served by a mirror as it is committed, under a strict policy", async () => {
    const response = await fetch(`${url}/?utm_source=a-shared-link`);
    assert.ok((await response.text()) === readFileSync(saved, "utf8"), "the binary holds another page");
    const policy = response.headers.get("Content-Security-Policy");
    assert.match(
      policy,
      /^default-src 'none'; script-src 'sha256-[^ ]+' 'wasm-unsafe-eval'; .*connect-src 'self'; frame-ancestors 'none'$/,
    );
    assert.doesNotMatch(policy.replace("'wasm-unsafe-eval'", ""), /unsafe|http|\*/);
  });

  test("shows live rounds with a countdown, and can be paused", async (t) => {
    const page = await open(t, browser, url);
    await sees(page, "#state", "Verified in your browser");
    await sees(page, "#countdown", /Next round in \d\.\d s/);
    await sees(page, "#recent li:nth-child(2)", /./);
    assert.equal(page.workers().length, 1);
    await page.click("#pause");
    const round = await shown(page);
    assert.equal(await page.textContent("#randomness"), (await served(round)).randomness);
    await served(`${round + 3}?wait=30s`);
    assert.equal(await shown(page), round);
    await page.click("#pause");
    assert.ok((await shown(page)) > round);
    assert.equal(await page.textContent("#chain"), net.chain);
    await sees(page, "#trust", "only as honest as that mirror");
    await inspect(page, "live");
  });

  test("holds no stream while it is hidden, and still shows new rounds", async (t) => {
    const proxy = await startLiar(t, url);
    const page = await open(t, browser, proxy.url);
    const setHidden = (hidden) =>
      page.evaluate((value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
      }, hidden);
    const until = async (condition) => {
      for (const start = Date.now(); !(await condition()); await sleep(50)) assert.ok(Date.now() - start < 40_000);
    };
    await until(() => proxy.streams > 0);
    await setHidden(true);
    await until(() => proxy.streams === 0);
    const [round, asked] = [await shown(page), proxy.heard.length];
    await until(async () => (await shown(page)) > round + 1);
    assert.ok(!proxy.heard.slice(asked + 1).some(({ url }) => url.includes("/stream")));
    await setHidden(false);
    await until(() => proxy.streams > 0);
  });

  test("lets another site embed the live view, and never the checker", async (t) => {
    const mirror = await startLiar(t, url, "/beacon");
    const frame = (address) => `<iframe src="${address}" title="Tallyglass" width="560" height="340"></iframe>`;
    // The last is a copy whose server does not forbid frames.
    const addresses = [`${mirror.url}/live`, `${mirror.url}/`, `${mirror.url}/d/live`, "/d/copy"];
    const site = createServer((request, response) => {
      const body = request.url === "/d/copy" ? readFileSync(saved) : addresses.map(frame).join("");
      response.writeHead(200, { "Content-Type": "text/html" }).end(body);
    });
    await once(site.listen(0, "127.0.0.1"), "listening");
    t.after(() => site.close().closeAllConnections());
    const page = await browser.newPage();
    t.after(() => page.close());
    await page.goto(`http://localhost:${site.address().port}/`);
    const frames = addresses.map((_, i) => page.locator("iframe").nth(i).contentFrame());
    const [live, copy] = [frames[0], frames[3]];

    await sees(live, "#state", "Verified in your browser");
    const first = Number(await live.locator("#number").innerText());
    await sees(live, "#randomness", (await served(`${first + 1}?wait=30s`)).randomness);
    await sees(copy, "#warnings", "not giving new rounds");
    await page.screenshot({ path: new URL("../screenshots/embedded.png", import.meta.url).pathname });
    const count = (selector) => Promise.all(frames.map((frame) => frame.locator(selector).count()));
    assert.deepEqual(await count(".live"), [1, 0, 0, 1]);
    assert.deepEqual(await count("#check, #verdict, #outcome, #organise"), [0, 0, 0, 0]);

    const [whole] = await Promise.all([page.context().waitForEvent("page"), live.locator("#number a").click()]);
    await sees(whole, "#found-status", "is verified");
    mirror.tamper = (path, body) => (path.includes("/rounds/") ? "{}" : body);
    await sees(live, "#warnings", "sent a false answer");
    const alone = await open(t, browser, `${url}/live?utm_source=x`, PHONE);
    await sees(alone, ".embedded #state", "Verified in your browser");
    await inspect(alone, "embedded-phone");
  });

  test("finds a round by link, number or time, and names its dealers", async (t) => {
    const page = await open(t, browser, `${url}/#round=2`, { colorScheme: "dark" });
    await sees(page, "#found-status", "Round 2 is verified");
    const { dealers, randomness } = await served("2/transcript");
    assert.deepEqual(
      await page.locator(".dealers li").allTextContents(),
      dealers.map(({ name }) => name),
    );
    await sees(page, "#found", randomness);
    await inspect(page, "lookup-dark");

    const inTokyo = new Date(net.genesis_unix_ms + 4 * net.period_ms + 1000 + 9 * 3_600_000);
    await find(page, "#time", inTokyo.toISOString().slice(0, 19).replace(/:00$/, ""));
    await sees(page, "#found-status", "Round 5 is verified");
    for (const [typed, answer] of [
      ["1,000,000", /does not exist yet.*due in 23 days/],
      ["0", "no such round"],
      ["soon", "a whole number"],
      ["2", "Round 2 is verified"],
      ["1,5", "a whole number"],
      ["9".repeat(30), "no such round"],
    ]) {
      await find(page, "#round", typed);
      await sees(page, "#found-status", answer);
    }
  });

  test("takes a loser through a receipt, by keyboard alone", async (t) => {
    const page = await open(t, browser, url);
    const { winners, alternates } = JSON.parse(read("raffle.json")).result;
    async function choose(id, name) {
      const chooser = page.waitForEvent("filechooser");
      await tabTo(page, `#${id}`);
      await page.keyboard.press("Space");
      await (await chooser).setFiles(path(name));
    }
    await choose("receipt", "raffle.json");
    await sees(page, "#verdict", "Now add the list");
    assert.doesNotMatch(await page.innerText("#check"), new RegExp(winners[0]), "an unchecked result is not shown");
    await choose("list", "tickets.csv");
    await sees(page, "#verdict", /not shown to be fair.*after the round/);
    assert.deepEqual(await page.locator(".ranked li").allTextContents(), [...winners, ...alternates]);
    await tabTo(page, "#published", "Shift+Tab");
    await page.keyboard.insertText(` ${hashes.raffle.toUpperCase()}`);
    await sees(page, "#verdict", "This draw checks out");

    const loser = PEOPLE.find((name) => ![...winners, ...alternates].includes(name));
    await tabTo(page, "#entrant");
    await page.keyboard.type(`${loser.toLowerCase()}\n`);
    await sees(page, ".hits", `${loser} was in the draw, with ${1 + (PEOPLE.indexOf(loser) % 4)} of the 26 tickets`);
    await sees(page, "#recent li:nth-child(3)", /./);
    await inspect(page, "winners");
    await find(page, "#entrant", alternates[1]);
    await sees(page, ".hits", "was drawn as alternate 2");
  });

  test("says exactly why a receipt fails, and shows no result", async (t) => {
    const page = await open(t, browser, url);
    const [receipt, list] = [read("raffle.json"), read("tickets.csv")];
    const { result, round } = JSON.parse(receipt);
    const cases = [
      [
        receipt.replace(result.winners[1], "A Friend"),
        list,
        `place 2: the receipt says "A Friend", but the draw gives`,
      ],
      [receipt, list.replace("Chen Wei,3\n", ""), /not the list.*has 10 entrants, and the plan's had 11/],
      [receipt, list.replace("Chen Wei", "Chen Wei\u200b"), "Line 4: the name holds U+200B"],
      [receipt, list.replace("Chen Wei,3", "Chen Wei,x"), "Line 4: a weight is a whole number"],
      [receipt.replace(round.randomness, "0".repeat(64)), list, /not valid.*the value is not the one that the proof/],
      [receipt.replace("Spring", "Autumn"), list, "The plan does not have the hash"],
      [receipt.slice(0, 999), list, "This file is damaged"],
      [vectors.receipts[0].receipt, list, "uses a different beacon"],
    ];
    for (const [i, [badReceipt, badList, why]] of cases.entries()) {
      await give(page, file("receipt.json", badReceipt), file("tickets.csv", badList));
      await sees(page, "#verdict .bad", why);
      assert.equal(await page.locator(".ranked").count(), 0);
      if (i === 0) await inspect(page, "false-result");
    }
    await page.fill("#published", hashes.cup);
    await give(page, "raffle.json", "tickets.csv");
    await sees(page, "#verdict .bad", "not the plan that was published");
    assert.equal(await page.locator(".ranked").count(), 0);
  });

  test("never lets a plan that was made after its round look fair", async (t) => {
    const page = await open(t, browser, url);
    for (const [name, list] of [["lotto"], ["raffle", "tickets.csv"]]) {
      writeFileSync(path("late-plan.json"), read(`${name}-plan.json`).replace('"title": "', '"title": "Our '));
      const flags = [`--chain=${net.chain}`, `--url=${url}`, ...(list ? [`--entrants=${list}`] : [])];
      net.tallyglass("draw", "run", ...flags, `--out=late-${name}.json`, "late-plan.json");
      await give(page, `late-${name}.json`, list);
      await sees(page, "#outcome", list ? "Our Spring raffle" : "Our");
      for (const typed of [hashes[name].slice(0, 63), ""]) {
        await page.fill("#published", typed);
        await assertNothingIsGreen(page);
        await sees(page, "#verdict .warn", "not shown to be fair");
      }
      await inspect(page, `unproven-${name}`);
      await page.fill("#published", hashes[name]);
      await sees(page, "#verdict .bad", "not the plan that was published");
      await assertNothingIsGreen(page);
    }
    await inspect(page, "other-plan");
  });

  test("does not show a plan or a proof of entry as if it were a fair draw", async (t) => {
    const page = await open(t, browser, url);
    await page.fill("#published", hashes.raffle);
    await give(page, "raffle-plan.json", "tickets.csv");
    await sees(page, "#verdict", "This plan was made from this list");
    await assertNothingIsGreen(page);
    const proof = net.tallyglass("draw", "prove", "--entrants=tickets.csv", "--name=Chen Wei", "raffle-plan.json");
    await give(page, file("proof.json", proof));
    await sees(page, "#verdict", "Chen Wei is on the published plan’s list");
    await assertNothingIsGreen(page);
    await inspect(page, "proof");

    await page.fill("#published", "");
    await give(page, file("plan.json", read("raffle-plan.json").replace(/"due": "\d{4}/, '"due": "2999')));
    await sees(page, "#verdict .bad", /not valid.*says that its round is due at 2999/);
  });

  test("says when a list shows tickets that do not count", async (t) => {
    const page = await open(t, browser, url);
    await give(page, "seats.json", "seats.csv");
    await sees(page, ".steps", "These do not: “tickets”");
    await give(page, "flat.json", "flat.txt");
    await sees(page, ".steps .warn", "The list looks like a table");
    await give(page, "seats.json", file("seats.csv", read("seats.csv").replace("Bo,9", "Bo,1")));
    await sees(page, "#verdict .bad", "another column");
  });

  test("draws a dropped bracket, on a desk and on a phone", async (t) => {
    const dropped = { "players.txt": read("players.txt"), "cup.json": read("cup.json") };
    for (const [name, options] of Object.entries({ bracket: {}, "bracket-phone": { ...PHONE, colorScheme: "dark" } })) {
      const page = await open(t, browser, url, options);
      await drop(page, dropped);
      await sees(page, ".bracket", "Final");
      const expected = JSON.parse(dropped["cup.json"]).result.bracket.flat();
      const slots = await page.locator("#outcome .bracket > :first-child p").allTextContents();
      assert.deepEqual(
        slots,
        expected.map((name) => name ?? "bye"),
      );
      await inspect(page, name);
    }
  });

  test("shows numbers, a plan and a proof of entry, on a phone", async (t) => {
    const page = await open(t, browser, url, PHONE);
    await give(page, "lotto.json");
    await sees(page, ".numbers", JSON.parse(read("lotto.json")).result.integers.join(""));
    await inspect(page, "numbers-phone");
    await give(page, "raffle-plan.json", "tickets.csv");
    await sees(page, "#verdict", "This plan was made from this list");
    await sees(page, "#outcome", hashes.raffle);
    const proof = net.tallyglass("draw", "prove", "--entrants=tickets.csv", "--name=Chen Wei", "raffle-plan.json");
    await give(page, file("proof.json", proof));
    await sees(page, "#verdict .warn", "Chen Wei is on this plan’s list, with 3 tickets");
    await give(page, file("proof.json", proof.replace("Chen Wei", "Chen Way")));
    await sees(page, "#verdict .bad", "This proof is not valid");
  });

  test("shows each drum, and how a spreadsheet was read", async (t) => {
    const page = await open(t, browser, url, PHONE);
    await give(page, "drums.json");
    await sees(page, ".facts", "5 different numbers from 1 to 69, and then 1 number from 1 to 26");
    const drums = JSON.parse(read("drums.json")).result.drums.map((numbers) => numbers.join(""));
    assert.deepEqual(await page.locator(".numbers").allTextContents(), drums);
    await give(page, "excel.json", "excel.csv");
    await sees(page, ".steps", 'Windows-1252, with semicolons between its columns, names from "Name"');
    await sees(page, ".facts", "by weight, with replacement");
    await inspect(page, "spreadsheet-phone");
  });

  test("checks a long list, and shows markup in it as text", async (t) => {
    const page = await open(t, browser, url);
    await give(page, "audit.json", "many.txt");
    await sees(page, "#outcome", "the first 1,000 of 1,500");
    await find(page, "#entrant", "<img");
    await sees(page, ".hits", MARKUP);
    await sees(page, ".facts", MARKUP);
    await sees(page, ".facts", "may be extended by 500 or 1,500");
    await page.fill("#published", hashes.audit);
    await sees(page, "#verdict .good", "could be chosen after the round");
    assert.equal(await page.locator("img").count(), 0);
    await inspect(page, "sample");
  });

  test("works from a disk, with no server or with any", async (t) => {
    const page = await open(t, browser, saved.href, { allowed: url });
    await give(page, "raffle.json", "tickets.csv");
    await sees(page, "#verdict", "Which beacon");
    await find(page, "#trusted", net.chain);
    await sees(page, "#verdict .warn", "not shown to be fair");
    await page.fill("#published", hashes.raffle);
    await sees(page, "#verdict .good", "This draw checks out");
    await inspect(page, "from-disk");
    await find(page, "#mirror", url);
    await sees(page, "#state", "Verified in your browser");
  });

  test("a saved copy does not take a mirror's word for which beacon is the real one", async (t) => {
    const page = await open(t, browser, saved.href, { allowed: url });
    await find(page, "#mirror", url);
    await sees(page, "#state", "Verified in your browser");
    await page.fill("#published", hashes.raffle);
    await give(page, "raffle.json", "tickets.csv");
    await sees(page, "#verdict .warn", /not shown to be fair.*only the mirror’s word/);
    await assertNothingIsGreen(page);
    await inspect(page, "unknown-beacon");
    await find(page, "#trusted", net.chain);
    await sees(page, "#verdict .good", "This draw checks out");
  });

  test("never shows what a lying mirror forges", async (t) => {
    const liar = await startLiar(t, url);
    const first = await served(1);
    const forged = "f".repeat(64);
    const lies = {
      "the value is not the one": (body) => body.replace(/(?<="randomness":")\w+/, forged),
      "it is round 1, not": () => JSON.stringify(first),
      "the members did not sign": (body) => body.replace(/\w{8}(?=","certificate")/, "01234567"),
    };
    for (const [why, lie] of Object.entries(lies)) {
      liar.tamper = (_, body) => body;
      const page = await open(t, browser, liar.url);
      await sees(page, "#state", "Verified in your browser");
      liar.tamper = (path, body) => (path.includes("/rounds/") ? lie(body) : body);
      await sees(page, "#warnings", /sent a false answer.*is not of what was sealed/);
      const last = await shown(page);
      await find(page, "#round", "3");
      await sees(page, "#found-status .bad", new RegExp(`The mirror lied about round 3.*${why}`, "i"));
      await served(`${last + 2}?wait=30s`);
      assert.equal(await shown(page), last);
      assert.equal(await page.textContent("#randomness"), (await served(last)).randomness);
      assert.ok(!(await page.textContent("main")).includes(forged));
      await inspect(page, "liar");
      await page.close();
    }

    liar.tamper = (path, body) => (path.endsWith("transcript") ? body.replace(/(?<="name":")[^"]+/, "nobody") : body);
    const page = await open(t, browser, `${liar.url}/#round=3`);
    await sees(page, "#found .bad", "The mirror lied about its dealers");
    assert.equal(await page.locator(".dealers").count(), 0);
  });

  test("holds a mirror to the hash that the reader trusts", async (t) => {
    const liar = await startLiar(t, url);
    const page = await open(t, browser, liar.url);
    await find(page, "#trusted", net.chain);
    await sees(page, "#state", "Verified in your browser");
    const rigged = JSON.parse(vectors.receipts[0].receipt);
    liar.tamper = (path, body) => (path.startsWith("/v1/info") ? JSON.stringify(rigged.info) : body);
    await page.reload();
    await sees(page, "#warnings", "serves another beacon");
    await give(page, file("receipt.json", JSON.stringify(rigged)));
    await sees(page, "#verdict .bad", "uses a different beacon");

    liar.tamper = (_, body) => body.replace('"period_ms":2000', '"period_ms":2001');
    await page.reload();
    await sees(page, "#warnings", "does not have the hash that it claims");
  });

  test("shows rounds from the brief genesis, and the live view never asks for the whole", async (t) => {
    const proxy = await startLiar(t, url);
    const asked = () => proxy.heard.map(({ url }) => url).filter((path) => path.includes("/v1/info"));
    const live = await open(t, browser, `${proxy.url}/live`);
    await sees(live, "#recent li:nth-child(3)", /./);
    assert.deepEqual(asked(), ["/v1/info?brief=true"]);
    assert.ok((await (await fetch(`${url}/live`)).text()) === readFileSync(new URL("live.html", saved), "utf8"));

    proxy.tamper = (path, body) => (path === "/v1/info" ? undefined : body);
    const page = await open(t, browser, proxy.url);
    await sees(page, "#state", "Verified in your browser");
    assert.equal(await page.locator(".sitting li").count(), 0);
    proxy.tamper = (_, body) => body;
    await sees(page, ".sitting li:nth-child(7)", /./);
  });

  test("refuses a chain with a false proof of a key, on every visit", async (t) => {
    const cases = JSON.parse(readFileSync(new URL("../../docs/vectors/genesis.json", import.meta.url)));
    const { input } = cases.find(({ name }) => name === "rogue certificate key");
    const liar = await startLiar(t, url);
    liar.tamper = (path, body) => (path.startsWith("/v1/info") ? input : body);
    const page = await open(t, browser, liar.url);
    for (let visit = 0; visit < 2; visit++) {
      await sees(page, "#warnings", /sent a false answer.*certificate_proof is false/);
      assert.equal(await page.textContent("#chain"), "");
      await page.reload();
    }
  });

  test("warns, with the time left, while rounds still come but agreement has stopped", async (t) => {
    const proxy = await startLiar(t, url);
    const stopped = (body) => body.replace('"running"', '"stopped"').replace(/(?<="rounds_stop_in_ms":)\d+/, 170_000);
    proxy.tamper = (path, body) => (path.endsWith("/status") ? stopped(body) : body);
    const page = await open(t, browser, proxy.url, PHONE);
    await sees(page, "#warnings .bad", /have stopped agreeing.*will stop at about \d\d:\d\d/);
    await sees(page, "#countdown", "Rounds stop in 2 minutes");
    await inspect(page, "agreement-stopped");
    proxy.tamper = (_, body) => body;
    await sees(page, "#state", "Verified in your browser");
  });

  test("warns while the mirror is down or the beacon is late, and recovers", async (t) => {
    const proxy = await startLiar(t, url);
    const page = await open(t, browser, proxy.url);
    await sees(page, "#state", "Verified in your browser");
    proxy.tamper = () => undefined;
    await sees(page, "#warnings", "not giving new rounds");
    proxy.tamper = (_, body) => body;
    await sees(page, "#state", "Verified in your browser");

    const signalThree = (signal) => net.nodes.slice(0, 3).forEach(({ pid }) => process.kill(pid, signal));
    signalThree("SIGSTOP");
    try {
      await sees(page, "#warnings", "The beacon is late");
      const newcomer = await open(t, browser, url, PHONE);
      await sees(newcomer, "#countdown", /Next round is .* late/);
      await sees(newcomer, "#warnings", "The beacon is late");
      await inspect(newcomer, "late-phone");
    } finally {
      signalThree("SIGCONT");
    }
    await sees(page, "#state", "Verified in your browser");
    assert.equal(await page.innerText("#warnings"), "");
  });

  // Above, the paused members are all that the mirror follows. Here it can confirm the halt.
  test("blames only the beacon when the mirror is in touch with it", async (t) => {
    const signalThree = (signal) => net.nodes.slice(-3).forEach(({ pid }) => process.kill(pid, signal));
    signalThree("SIGSTOP");
    t.after(() => signalThree("SIGCONT"));
    const page = await open(t, browser, url);
    await sees(page, "#countdown", /Next round is \d\d\.\d s late/);
    assert.equal(await page.innerText("#warnings strong"), "The beacon is late");
    assert.equal(await shown(page), (await served("latest")).round);
  });
});
