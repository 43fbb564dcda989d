import assert from "node:assert/strict";
import { test } from "node:test";
import { EventReader, HEARTBEAT } from "../dist/client/http.js";
import { vectors } from "./vectors.js";

for (const { name, input, events } of vectors("clients/events")) {
  test(`events are read by the standard: ${name}`, async () => {
    const bytes = Buffer.from(input);
    for (const pieces of [[bytes], [...bytes].map((byte) => Uint8Array.of(byte))]) {
      const [reader, got] = [new EventReader(async () => pieces.shift()), []];
      for (let data; (data = await reader.next()) !== undefined;) got.push(data === HEARTBEAT ? null : data);
      assert.deepEqual(got, events);
    }
  });
}
