import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tallyglass";
import { documents, hash, knowing, swapped } from "./changing.js";
import { elapse, simulateTime } from "./clock.js";
import { copyOf, GREETING } from "./stream.js";

simulateTime(+knowing(0).due(1) - 1000);

test("no round is built from a seal that was read ahead, and that a resume has replaced", async () => {
  const resumes = Date.now() + 21_000;
  const fetch = async (address) => {
    const path = new URL(address).pathname.replace(`/chains/${hash}`, "");
    if (path === "/v1/lineage") return Response.json({ handovers: [], total: 0 });
    const stream = GREETING + copyOf(documents["/v1/rounds/1"]);
    const halted = { "/v1/epochs/0/seal": swapped()["/v1/epochs/0/seal"] };
    const served = Date.now() < resumes ? halted : { ...documents, "/v1/stream": stream, "/v1/epochs/2/seal": null };
    return served[path] ? new Response(served[path]) : new Response("{}", { status: 404 });
  };
  const watch = new Client(knowing(0), ["http://s0"], { fetch }).watch();
  const { value, error } = await elapse(watch.next());
  assert.ifError(error);
  assert.deepEqual(value.value, JSON.parse(documents["/v1/rounds/1"]));
  await watch.return();
});
