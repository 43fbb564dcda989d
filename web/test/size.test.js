import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";

test("a watcher's bundle is at most 120 KB in gzip", () => {
  const stdin = {
    contents: `export * from "tallyglass/watch"`,
    resolveDir: fileURLToPath(new URL("../../js", import.meta.url)),
  };
  const [{ contents }] = buildSync({ stdin, bundle: true, minify: true, format: "esm", write: false }).outputFiles;
  assert.ok(gzipSync(contents).length <= 120_000, `it has ${gzipSync(contents).length} bytes`);
});
