// npm run bench: times the client's connect and watch at 120 members, on the main thread of Chromium.
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import { startMirror } from "../../js/test/delivery/mirror.js";
import { launch } from "./browser.js";

const contents = `
  import { Client } from "./src/index.ts";
  import { measure } from "./test/delivery/measure.js";
  globalThis.run = (mirror) => measure(Client, mirror);`;
const resolveDir = fileURLToPath(new URL("../../js", import.meta.url));
const [script] = buildSync({ stdin: { contents, resolveDir }, bundle: true, write: false }).outputFiles;

const browser = await launch();
const page = await browser.newPage();
const mirror = await startMirror({ "/": "<!doctype html>" });
await page.goto(mirror.url);
await page.addScriptTag({ content: script.text });
console.log(await page.evaluate((mirror) => window.run(mirror), mirror));
await browser.close();
