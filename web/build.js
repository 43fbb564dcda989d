// Builds index.html, the whole page in one file, and live.html, its live view alone. With --check, fails if a committed
// one is out of date.
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

process.chdir(fileURLToPath(new URL(".", import.meta.url)));

function bundle(entry, define = {}) {
  const options = { bundle: true, minify: true, write: false, target: ["es2022", "safari16"], legalComments: "none" };
  return buildSync({ entryPoints: [entry], define, ...options }).outputFiles[0].text;
}

const pinned = (text) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
const licenceIn = (folder) => `${folder}/${readdirSync(folder).find((file) => file.startsWith("LICENSE"))}`;

function build(file, html, { page, worker, sheet, libraries }) {
  const script = bundle(page, { WORKER: JSON.stringify(bundle(worker)) });
  const style = bundle(sheet);
  // A saved copy may ask any mirror. Mirrors narrow connect-src to themselves, in web.go.
  // wasm-unsafe-eval lets the pinned script compile its WebAssembly. It does not allow eval.
  const policy =
    `default-src 'none'; script-src ${pinned(script)} 'wasm-unsafe-eval'; style-src ${pinned(style)}; ` +
    `worker-src blob:; img-src data:; base-uri 'none'; form-action 'none'; connect-src http: https:`;
  const licences = libraries.map((name) => `${name}: ${readFileSync(licenceIn(`../js/node_modules/${name}`), "utf8")}`);
  licences.push(readFileSync("../js/LICENSE-mcl", "utf8"));
  const parts = {
    "{{policy}}": policy,
    "<!-- style -->": `<style>${style}</style>`,
    "<!-- script -->": `<script>${script}</script>\n<!--\n${licences.join("\n")}-->`,
  };
  const built = html.replace(/\{\{policy\}\}|<!-- (style|script) -->/g, (m) => parts[m]);

  if (!process.argv.includes("--check")) {
    writeFileSync(file, built);
  } else if (readFileSync(file, "utf8") !== built) {
    console.error(`web/${file} does not match its source: run \`npm run build\` in web/, and commit the result`);
    process.exit(1);
  }
}

const html = readFileSync("src/index.html", "utf8");
const libraries = ["@noble/curves", "@noble/hashes", "fflate"];
build("index.html", html, {
  page: "src/page/main.ts",
  worker: "src/worker/main.ts",
  sheet: "src/style.css",
  libraries: [...libraries, "papaparse", "sax"],
});

const live = [
  /^.*?<body>/s,
  /<noscript.*?<div id="warnings".*?<\/div>/s,
  /<section class="card live".*?<\/section>/s,
  /<!-- script -->.*/s,
];
build("live.html", live.map((part) => part.exec(html)[0]).join("\n"), {
  page: "src/page/alone.ts",
  worker: "src/worker/live.ts",
  sheet: "src/alone.css",
  libraries,
});
