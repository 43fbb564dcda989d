import assert from "node:assert/strict";
import { test } from "node:test";
import { EventReader } from "../dist/client/events.js";
import { vectors } from "./vectors.js";

for (const { name, input, events } of vectors("clients/events")) {
  test(`events are read by the standard: ${name}`, async () => {
    const bytes = Buffer.from(input);
    for (const pieces of [[bytes], [...bytes].map((byte) => Uint8Array.of(byte))]) {
      const [reader, got] = [new EventReader(async () => pieces.shift()), []];
      for (let event; (event = await reader.next());) got.push(event.data ?? null);
      assert.deepEqual(got, events);
    }
  });
}
