import assert from "node:assert/strict";
import { test } from "node:test";
import { List } from "../dist/draw/index.js";

test("an array of names is the list with one on each line", () => {
  assert.equal(new List(["Lee, Ann", "Ek, Bo"]).root, new List("Lee, Ann\nEk, Bo\n", "text").root);
  for (const name of ["b\nc", " ", 7]) assert.throws(() => new List(["a", name]), { line: 2 });
});
