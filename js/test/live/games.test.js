// TypeScript and the Go command play each other on a real network.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Client } from "tallyglass";
import { Match, Server, Source } from "tallyglass/game";
import { inspect, lock, unlock } from "tallyglass/lock";
import { startDevnet } from "./devnet.js";

let net, client;

before(async () => {
  net = await startDevnet("--members", "4", "--period", "1s");
  client = await Client.connect(net.chain, [net.mirrors[0].url]);
});
after(() => net.stop());

async function go(words, ...args) {
  const all = [...words.split(" "), ...args, "--url", net.mirrors[0].url, "--chain", net.chain];
  return (await promisify(execFile)(net.binary, all, { cwd: net.dir, encoding: "buffer" })).stdout;
}
const save = (name, data) => writeFileSync(join(net.dir, name), data);
const result = async (words) => JSON.parse(await go(`game ${words} --json --wait`)).result;

describe("games", { concurrency: true }, () => {
  test("every way to get a round gives the command's dice", async () => {
    const latest = await client.latest();
    const dice = await result(`dice --round ${latest.round} --label a --count 9`);
    for (const way of ["get", "wait", "transcript"]) {
      assert.deepEqual(Source.from(await client[way](latest.round)).dice("a", 9, 6), dice);
    }
    assert.deepEqual(Source.from(latest).dice("a", 9, 6), dice);
  });

  test("a player checks the command's match", async () => {
    const agreed = { server: net.tallyglass("match", "key").trim(), name: "a", terms: "b" };
    const commitment = await go("match commit --name a --terms b --secret a.txt");
    const match = await Match.accept(client, commitment, agreed);
    save("a.json", commitment);
    const dealt = await result("shuffle --commitment a.json --secret a.txt --label deck --of 52");
    const secret = readFileSync(join(net.dir, "a.txt"), "utf8").trim();
    assert.deepEqual(match.check(await client.wait(match.commitment.round), secret).shuffle("deck", 52), dealt);
    await assert.rejects(Match.accept(client, commitment, agreed), { code: "too-late" });
  });

  test("the command checks a server's match", async () => {
    const server = new Server(randomBytes(32).toString("hex"));
    const { commitment, secret } = server.commit(client.chain, "c", "d");
    save("c.json", JSON.stringify(commitment));
    save("accepted.json", await go(`match accept --server ${server.key} --name c --terms d c.json`));
    save("c.txt", secret);
    const dealt = server.deal(commitment, await client.wait(commitment.round), secret).shuffle("deck", 52);
    assert.deepEqual(await result("shuffle --accepted accepted.json --secret c.txt --label deck --of 52"), dealt);
  });

  // age cuts contents into pieces of 64 KiB.
  for (const size of [0, 65_536, 200_000]) {
    test(`locked files of ${size} bytes pass both ways`, async () => {
      const [contents, round] = [randomBytes(size), client.roundAt() + 8];
      save(`${size}`, contents);
      save(`${size}.age`, await lock(client, round, "ann", contents));
      const theirs = await go(`lock --round ${round} --label bob ${size}`);
      assert.equal(inspect(theirs).round, round);
      assert.deepEqual(await go(`unlock --round ${round} --label ann --wait ${size}.age`), contents);
      assert.deepEqual(Buffer.from(await unlock(await client.wait(round), "bob", theirs)), contents);
    });
  }

  // That one could be a thief of retired keys, whose seal would give it the bid.
  test("one mirror of three is not enough for a lock", async (t) => {
    const down = createServer((_, response) => response.writeHead(503).end());
    await once(down.listen(0, "127.0.0.1"), "listening");
    t.after(() => down.close());
    const others = ["a", "b"].map((path) => `http://127.0.0.1:${down.address().port}/${path}`);
    const lonely = await Client.connect(net.chain, [net.mirrors[0].url, ...others]);
    const signal = AbortSignal.timeout(8000); // longer than a reader waits for two hearings
    await assert.rejects(lock(lonely, client.roundAt() + 15, "ann", "250", { signal }), { name: "TimeoutError" });
  });

  test("a lock refuses a round that is due, or too far ahead", async () => {
    await assert.rejects(lock(client, client.roundAt() + 1, "ann", ""), { code: "too-late" });
    await assert.rejects(lock(client, 100_000, "ann", ""), { code: "not-yet", message: /reaches only about \d+ s/ });
    await assert.rejects(lock(client, "9", "ann", ""), { code: "no-such-round" });
  });
});
