// The package's entry point for Node, which has a fetch of its own.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { inspect, promisify } from "node:util";
import { Client } from "tallyglass";

// The client runs in a process of its own, since the fetch of Node 20 throws where nothing can catch it.
test("an answer that ends inside a trailer fails the call, and does not end the process", async (t) => {
  const answer = "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX";
  const server = createServer(({ socket }) => socket.end(answer));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const program = `
    import { Client } from "tallyglass";
    await Client.connect("00".repeat(32), [process.argv[1]]).catch(({ name }) => console.log(name));`;
  const args = ["--input-type=module", "-e", program, `http://127.0.0.1:${server.address().port}`];
  const { stdout } = await promisify(execFile)(process.execPath, args, { cwd: new URL("..", import.meta.url) });
  assert.equal(stdout, "TallyglassError\n");
});

test("a request that gets a 421 is not repeated, since nothing could close the second one", async (t) => {
  let requests = 0;
  const server = createServer((_, answer) => answer.writeHead(++requests === 1 ? 421 : 503).end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  await assert.rejects(Client.connect("00".repeat(32), [`http://127.0.0.1:${server.address().port}`]), /status 421/);
  assert.equal(requests, 1);
});

test("a URL's password is sent to its server, and no error shows it", async (t) => {
  const [given, said] = [[], []];
  const server = createServer(({ headers }, answer) => {
    given.push(headers.authorization);
    answer.writeHead(503).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const host = `127.0.0.1:${server.address().port}`;
  const onFailure = ({ url, error }) => said.push(`${url}: ${error}`);
  for (const url of [`http://ann:hunter2%40é@${host}`, `htp://ann:hunter2@${host}`, `http://ann:hunter2@${host}x`]) {
    await Client.connect("00".repeat(32), [url], { onFailure }).catch((error) => said.push(inspect(error)));
  }
  assert.deepEqual(given, [`Basic ${Buffer.from("ann:hunter2@é").toString("base64")}`]);
  assert.equal(said.filter((text) => text.includes(`ann:xxxxx@${host}`)).length, 4);
  assert.doesNotMatch(said.join(), /hunter2/);
});

test("the client dials by its own rules, so it reaches a server while DNS is down", async (t) => {
  const server = createServer((_, answer) => answer.writeHead(418, { Connection: "close" }).end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const lookUp = t.mock.method(dns, "lookup", async () => [{ address: "127.0.0.1" }]);
  const connect = () => Client.connect("00".repeat(32), [`http://bücher.test:${server.address().port}`]);
  await assert.rejects(connect(), /status 418/);
  assert.equal(lookUp.mock.calls[0].arguments[0], "xn--bcher-kva.test");
  lookUp.mock.mockImplementation(() => Promise.reject(new Error("no answer")));
  await assert.rejects(connect(), /status 418/);
});

test("a silent kept connection is raced by a new one, and that of a slow server only once", async (t) => {
  /** Asks so many times, and returns the connections that carried requests. Each step meets one request. */
  async function count(asks, steps) {
    const [sockets, answers] = [new Set(), []];
    const server = createServer(({ socket }, answer) => {
      sockets.add(socket);
      answers.push((status = 418) => answer.writeHead(status).end());
      steps.shift()?.(answers);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const urls = [`http://127.0.0.1:${server.address().port}`];
    for (let i = 0; i < asks; i++) await assert.rejects(Client.connect("00".repeat(32), urls), /status 418/);
    return sockets.size;
  }
  const [atOnce, hold] = [(answers) => answers.at(-1)(), () => {}];
  const [answerTheHeld, slowly] = [(answers) => answers.at(-2)(), (answers) => setTimeout(answers.at(-1), 2800)];
  const refuseThenAnswerTheHeld = (answers) => (answers.at(-1)(503), setTimeout(answers.at(-2), 200));
  const [forgotten, slow, busy] = await Promise.all([
    count(3, [atOnce, hold, atOnce, atOnce]),
    count(3, [atOnce, hold, answerTheHeld, slowly]),
    count(2, [atOnce, hold, refuseThenAnswerTheHeld]),
  ]);
  assert.deepEqual({ forgotten, slow, busy }, { forgotten: 2, slow: 2, busy: 2 });
});
