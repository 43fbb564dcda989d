// Browsers, and a mirror that can be made to lie. CHROMIUM and FIREFOX name the browsers, if they are not on PATH.
import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import { delimiter, join } from "node:path";
import { pipeline } from "node:stream/promises";
import { fileURLToPath } from "node:url";
import axe from "axe-core";
import { chromium, firefox } from "playwright-core";

export function installed(program, variable) {
  const candidates = process.env.PATH.split(delimiter).map((dir) => join(dir, program));
  const path = process.env[variable] ?? candidates.find(existsSync);
  assert.ok(path, `install ${program}, or set ${variable}`);
  return path;
}

export const launch = () => chromium.launch({ executablePath: installed("chromium", "CHROMIUM") });

/** An ordinary Firefox, over WebDriver BiDi. Playwright is pinned, since later ones send commands that this lacks. */
export const launchFirefox = (prefs) =>
  firefox.launch({
    channel: "moz-firefox",
    executablePath: installed("firefox-esr", "FIREFOX"),
    firefoxUserPrefs: prefs,
  });

/** The hash of "body {}", which Playwright tries to add to a page in Firefox for each picture. */
const SCREENSHOT_STYLE = "sha256-YjaKGiklmzC6wjXA513HAMmzus8VE61XCOT+SmwNZWA=";

/** Most tests close their draws in the past, to save time, and play a reader who had the ID by then. */
export function sayIdWasInTime() {
  new MutationObserver(() => document.getElementById("had-id")?.click()).observe(document, {
    childList: true,
    subtree: true,
  });
}

/** Most tests play an organiser who agrees with the count and the ends of their list. */
export function confirmLists() {
  new MutationObserver(() => document.getElementById("confirm-list")?.click()).observe(document, {
    childList: true,
    subtree: true,
  });
}

/**
 * Opens a page. The test fails if it throws, breaks its policy, or asks any other server for anything. */
export async function open(t, browser, url, { allowed = url, script, hadId = true, confirms = true, ...options } = {}) {
  const context = await browser.newContext({ locale: "en-GB", timezoneId: "Asia/Tokyo", ...options });
  const page = await context.newPage();
  if (hadId) await page.addInitScript(sayIdWasInTime);
  if (confirms) await context.addInitScript(confirmLists);
  if (script) await page.addInitScript(script);
  const faults = [];
  page.on("pageerror", ({ message }) => message.includes(SCREENSHOT_STYLE) || faults.push(message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && faults.push(message.text()));
  context.on("request", (request) => {
    const address = request.url();
    const own = /^(blob|data|file):/.test(address) || new URL(address).origin === new URL(allowed).origin;
    const expected = /\/v1\/draws\?claim=\w+$/.test(address) ? "POST" : "GET";
    if (!own || request.method() !== expected) faults.push(`${request.method()} ${address}`);
  });
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  return page;
}

/** Waits until a part of the page shows a text. */
export async function sees(page, selector, text) {
  try {
    await page.locator(selector, { hasText: text }).first().waitFor({ timeout: 40_000 });
  } catch {
    assert.fail(`${selector} never showed ${text}. The page says:\n${await page.locator("main").innerText()}`);
  }
}

/** Looks at the colours on the screen, so that no class or style can slip past. A link is green anywhere. */
export async function assertNothingIsGreen(page) {
  const green = await page.evaluate(() => {
    const isGreen = (colour) => {
      const [red, green, blue] = colour.match(/[\d.]+/g).map(Number);
      return green > red + 14 && green > blue;
    };
    const shows = (style) => isGreen(style.color) || isGreen(style.backgroundColor);
    return [...document.querySelectorAll(":is(#verdict, #outcome) :not(a, button)")]
      .filter((element) => [null, "::before"].some((part) => shows(getComputedStyle(element, part))))
      .map((element) => element.outerHTML);
  });
  assert.deepEqual(green, []);
}

/** Drops files on a page. Each key is a file's name, and its value is the text. */
export const drop = (page, files) =>
  page.evaluate((files) => {
    const dataTransfer = new DataTransfer();
    for (const [name, text] of Object.entries(files)) dataTransfer.items.add(new File([text], name));
    document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
  }, files);

/** Firefox reports no downloads to its driver, so each is caught on its way out of the page. */
export function catchDownloads() {
  const blobs = new Map();
  const { createObjectURL } = URL;
  URL.createObjectURL = (blob) => {
    const address = createObjectURL(blob);
    blobs.set(address, blob);
    return address;
  };
  window.saved = {};
  HTMLAnchorElement.prototype.click = function () {
    window.saved[this.download] = blobs.get(this.href);
  };
}

/** Gives one of the answers that an import offers, and waits until the list has been read again. */
export async function answer(page, label) {
  await page.locator("#reading .busy").waitFor({ state: "detached" });
  await page.locator(".questions button", { hasText: label }).click();
  await page.locator("#reading .busy").waitFor({ state: "detached" });
}

export async function removeFiles(page) {
  const buttons = page.locator("#files button");
  while ((await buttons.count()) > 0) await buttons.first().click();
}

/** A time as the form takes it, in the zone of the tests' browsers. */
export const inTokyo = (time) => new Date(+time + 9 * 3_600_000).toISOString().slice(0, 19).replace(/:00$/, "");

/** The first whole minute that is at least some seconds away. */
export const minuteAfter = (seconds) => new Date(60_000 * Math.ceil((Date.now() + 1000 * seconds) / 60_000));

/** A script that makes the clock of a page and its workers slow. */
export function slowClock(seconds) {
  const clock = `{ const { now } = Date; Date.now = () => now() - ${1000 * seconds}; }`;
  return `${clock} globalThis.Blob = class extends Blob { constructor(parts, options) {
    super(options?.type === "text/javascript" ? [${JSON.stringify(clock)}, ...parts] : parts, options); } };`;
}

/**
 * Lets tests use a browser one at a time. A test gives up its turn while it waits for something, so that all those which
 * need a closing time to pass wait for it together.
 */
export function takingTurns() {
  let [last, end] = [Promise.resolve(), undefined];
  async function take() {
    const before = last;
    let release;
    last = new Promise((resolve) => (release = resolve));
    await before;
    end = release;
  }
  return {
    inTurn: (body) => (t) =>
      take()
        .then(() => body(t))
        .finally(() => end()),
    meanwhile: (wait) => (end(), wait.finally(take)),
  };
}

export async function tabTo(page, selector, key = "Tab") {
  await page.bringToFront();
  for (let presses = 0; !(await page.evaluate((s) => document.activeElement.matches(s), selector)); presses++) {
    assert.ok(presses < 30, `the keyboard cannot reach ${selector}`);
    await page.keyboard.press(key);
  }
}

/** Saves a picture in screenshots/, and checks the page's width and its accessibility, contrast included. */
export async function inspect(page, name) {
  const path = fileURLToPath(new URL(`../screenshots/${name}.png`, import.meta.url));
  await page.screenshot({ path, fullPage: true, caret: "initial" });
  const width = await page.evaluate(() => document.documentElement.scrollWidth);
  assert.ok(width <= page.viewportSize().width, `${name} is too wide`);
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => axe.run({ preload: false }));
  assert.deepEqual(
    violations.map(({ id, nodes }) => `${id}: ${nodes.map(({ html }) => html)}`),
    [],
  );
}

const negated = (point) => (parseInt(point[0], 16) ^ 2).toString(16) + point.slice(1);

/** A stream's copy of a round is forged if that round would be tampered with, were it asked for by its number. */
async function* tamperedEvents(body, liar, upstream) {
  let text = "";
  for await (const piece of body.pipeThrough(new TextDecoderStream())) {
    const events = (text + piece).split("\n\n");
    text = events.pop();
    for (const event of events) {
      const [, id, data] = /^id: (\d+)\ndata: (.*)$/.exec(event) ?? [];
      const path = `/v1/rounds/${id}`;
      const honest = id && (await fetch(upstream + path).then((answer) => answer.text()));
      if (!id || liar.tamper(path, honest, {}).trim() === honest.trim()) yield `${event}\n\n`;
      else yield `id: ${id}\ndata: ${negated(data)}\n\n`;
    }
  }
}

/**
 * Passes on a mirror's answers through tamper(path, body, head), which may change head.status. If that gives nothing,
 * the connection is cut. While `swallow` holds a status, each claim gets that answer and goes no further. `heard` has all
 * that each request held, and `streams` counts those that are open.
 * With a prefix, the mirror is behind that path, and any other is refused.
 */
export async function startLiar(t, upstream, prefix = "") {
  const liar = { tamper: (_, body) => body, swallow: undefined, heard: [], streams: 0 };
  const server = createServer(async (request, response) => {
    try {
      const sent = Buffer.concat(await request.toArray());
      liar.heard.push({ method: request.method, url: request.url, headers: request.headers, body: sent.toString() });
      if (!request.url.startsWith(`${prefix}/`)) return response.writeHead(404).end();
      if (request.method === "POST" && liar.swallow) return response.writeHead(liar.swallow).end("{}");
      const path = request.url.slice(prefix.length);
      const answer = await fetch(upstream + path, {
        method: request.method,
        headers: { "Accept-Encoding": "identity" },
      });
      const head = { status: answer.status };
      if (answer.headers.get("content-type") === "text/event-stream") {
        liar.streams++;
        response.on("close", () => liar.streams--);
        return await pipeline(tamperedEvents(answer.body, liar, upstream), response.writeHead(200));
      }
      const honest = await answer.text();
      const body = Buffer.from(/^\/(d\/.*)?$/.test(path) ? honest : liar.tamper(path, honest, head));
      response.writeHead(head.status, { ...Object.fromEntries(answer.headers), "content-length": body.length });
      response.end(body);
    } catch {
      response.destroy();
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return Object.assign(liar, { url: `http://127.0.0.1:${server.address().port}${prefix}` });
}
