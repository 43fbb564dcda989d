import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tallyglass";
import { lineageOf } from "./lineage.js";
import { chainNamed, vectors } from "./vectors.js";

const chain = chainNamed("n4");
const valid = (file) => vectors(file).filter((c) => c.expect === "valid" && c.chain === "n4");
const round = (number) => valid("round").find((c) => JSON.parse(c.input).round === number).input;
const latest = {
  behind: round(1),
  current: round(3),
  forger: round(3).replace(/("randomness":")../, "$100"),
};

async function fetch(address) {
  const { hostname, pathname } = new URL(address);
  if (pathname.endsWith("/lineage")) return new Response(lineageOf([]));
  const [, epoch] = /epochs\/(\d+)\/seal/.exec(pathname) ?? [];
  return new Response(epoch ? valid("seal")[epoch].input : latest[hostname.split(".")[0]]);
}

for (const [odd, lag] of [
  ["current", 2 * chain.period - 500],
  ["forger", 0],
]) {
  test(`one ${odd} server among those that are behind proves the clock ${lag} ms slow`, async (t) => {
    t.mock.method(Date, "now", () => +chain.due(1) + 500);
    t.mock.method(AbortSignal, "timeout", () => new AbortController().signal); // a busy machine may take any time
    const urls = ["behind", "behind", odd].map((kind, i) => `http://${kind}.n${i}.test/`);
    assert.equal(await new Client(chain, urls, { fetch }).clockLag(), lag);
  });
}

test("a server that takes over a second is heard if no other is, and a silent one is then given up", async (t) => {
  t.mock.method(Date, "now", () => +chain.due(1) + 500);
  t.mock.method(AbortSignal, "timeout", (time) => (time > 1000 ? new AbortController().signal : AbortSignal.abort()));
  const urls = ["silent", "current"].map((kind) => `http://${kind}.test/`);
  const orSilence = (address, { signal }) =>
    String(address).includes("silent")
      ? new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)))
      : fetch(address);
  assert.equal(await new Client(chain, urls, { fetch: orSilence }).clockLag(), 2 * chain.period - 500);
});

test("one quick server of two, which is behind, does not end the survey after a second", async (t) => {
  t.mock.method(Date, "now", () => +chain.due(1) + 500);
  t.mock.method(AbortSignal, "timeout", (time) => (time > 1000 ? new AbortController().signal : AbortSignal.abort()));
  const urls = ["behind", "current"].map((kind) => `http://${kind}.test/`);
  const slowly = async (address) => {
    if (String(address).includes("current")) await new Promise((resolve) => setTimeout(resolve, 100));
    return fetch(address);
  };
  assert.equal(await new Client(chain, urls, { fetch: slowly }).clockLag(), 2 * chain.period - 500);
});
