// The page's reader of lists, on the cases that "tallyglass draw commit" is held to. It needs no browser.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const entry = fileURLToPath(new URL("../src/worker/organise.ts", import.meta.url));
const [bundle] = buildSync({ entryPoints: [entry], bundle: true, write: false, format: "esm" }).outputFiles;
const { readList } = await import(`data:text/javascript;base64,${Buffer.from(bundle.contents).toString("base64")}`);

function outcomeOf({ list }) {
  if (!list) return "refused";
  if (list.doubts.length > 0) return `asks: ${list.doubts.map(({ kind }) => kind).join(" ")}`;
  const shown = [...list.first, ...list.last];
  return `${list.count} entrants, ${list.weight} tickets, from ${shown[0].name} to ${shown.at(-1).name}`;
}

test("a list is read rightly, or refused, or asked about, just as the command does it", async () => {
  const cases = JSON.parse(readFileSync(new URL("../../cmd/tallyglass/testdata/lists.json", import.meta.url)));
  for (const { name, text, bytes, chosen = {}, outcome } of cases) {
    const file = new File([text ?? Buffer.from(bytes, "latin1")], name);
    assert.equal(outcomeOf(await readList(file, chosen)), outcome, `${name}, with ${JSON.stringify(chosen)}`);
  }
});
