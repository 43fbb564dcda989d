// Builds index.html, the whole page in one file. With --check, fails if the committed one is out of date.
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

process.chdir(fileURLToPath(new URL(".", import.meta.url)));

function bundle(entry, define = {}) {
  const options = { bundle: true, minify: true, write: false, target: ["es2022", "safari16"], legalComments: "none" };
  return buildSync({ entryPoints: [entry], define, ...options }).outputFiles[0].text;
}

const script = bundle("src/page/main.ts", { WORKER: JSON.stringify(bundle("src/worker/main.ts")) });
const style = bundle("src/style.css");
const pinned = (text) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;

// A saved copy may ask any mirror. Mirrors narrow connect-src to themselves, in web.go.
// wasm-unsafe-eval lets the pinned script compile its WebAssembly. It does not allow eval.
const policy =
  `default-src 'none'; script-src ${pinned(script)} 'wasm-unsafe-eval'; style-src ${pinned(style)}; ` +
  `worker-src blob:; img-src data:; base-uri 'none'; form-action 'none'; connect-src http: https:`;

const libraries = ["@noble/curves", "@noble/hashes", "fflate", "papaparse", "sax"];
const licenceIn = (folder) => `${folder}/${readdirSync(folder).find((file) => file.startsWith("LICENSE"))}`;
const licences = libraries.map((name) => `${name}: ${readFileSync(licenceIn(`../js/node_modules/${name}`), "utf8")}`);
licences.push(readFileSync("../js/LICENSE-mcl", "utf8"));
const parts = {
  "{{policy}}": policy,
  "<!-- style -->": `<style>${style}</style>`,
  "<!-- script -->": `<script>${script}</script>\n<!--\n${licences.join("\n")}-->`,
};
const page = readFileSync("src/index.html", "utf8").replace(/\{\{policy\}\}|<!-- (style|script) -->/g, (m) => parts[m]);

if (!process.argv.includes("--check")) {
  writeFileSync("index.html", page);
} else if (readFileSync("index.html", "utf8") !== page) {
  console.error("web/index.html does not match its source: run `npm run build` in web/, and commit the result");
  process.exit(1);
}
