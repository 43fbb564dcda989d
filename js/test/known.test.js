import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "./known.js";

test("a marked test is green only while its bug shows", async () => {
  const play = (body) => knownBug("X1", /the symptom/, body)({ diagnostic() {} });
  const shows = () => assert.fail("the symptom");
  const passes = () => {};
  const breaks = () => assert.fail("something else");
  await play(shows);
  await assert.rejects(play(passes), /bug X1 no longer shows/);
  await assert.rejects(play(breaks), /but not with \/the symptom\//);
});
