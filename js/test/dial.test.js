// Node's dialler. The name servers and the sockets are stand-ins, and time is simulated.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { EventEmitter } from "node:events";
import net from "node:net";
import { test } from "node:test";
import { Dialler } from "../dist/node/dial.js";
import { elapse, simulateTime } from "./clock.js";

simulateTime(0);

const after = (time) => new Promise((resolve) => setTimeout(resolve, time));
const failure = (code) => Object.assign(new Error(code), { code });

/** As in Node, the system runs two look-ups at a time. Names that begin with "hangs" get no answer anywhere. */
function newWorld(t, addresses, machines = {}) {
  const world = { addresses, machines, takes: 0, dialled: [], open: 0, lookUps: 0 };
  const threads = [Promise.resolve(), Promise.resolve()].map((free) => ({ free, jobs: 0 }));
  const hangs = (host) => world.isDown || host.startsWith("hangs");
  t.mock.method(dns, "lookup", async (host) => {
    const thread = threads.toSorted((a, b) => a.jobs - b.jobs)[0];
    (world.lookUps++, thread.jobs++);
    await (thread.free = thread.free.then(() => after(hangs(host) ? 10_000 : world.takes)));
    thread.jobs--;
    if (hangs(host) || world.addresses.length === 0) throw failure(hangs(host) ? "EAI_AGAIN" : "ENOTFOUND");
    return world.addresses.map((address) => ({ address }));
  });
  t.mock.method(dns.Resolver.prototype, "resolve", async (host, type) => {
    await after(hangs(host) ? 3000 : 10);
    if (hangs(host)) throw failure("ETIMEOUT");
    return world.addresses.filter((address) => net.isIP(address) === (type === "A" ? 4 : 6));
  });
  t.mock.method(net, "connect", ({ host }) => {
    const socket = Object.assign(new EventEmitter(), { host, destroy: () => (clearTimeout(timer), world.open--) });
    const takes = world.machines[host] ?? 0;
    const end = () =>
      takes === "refuses" ? (world.open--, socket.emit("error", failure(takes))) : socket.emit("connect");
    const timer = takes === "silent" ? undefined : setTimeout(end, Number(takes) || 0);
    (world.dialled.push(host), world.open++);
    return socket;
  });
  return world;
}

const diallerOf = (host) => new Dialler(new URL(`http://${host}`));
const dial = (dialler) =>
  new Promise((resolve) =>
    dialler.connect({ protocol: "http:", port: "1" }, (error, socket) => {
      socket?.destroy();
      resolve(error?.message ?? socket.host);
    }),
  );

/** Checks what a dial reaches or why not, by when, and what it tries. */
async function want(world, dialler, outcome, within, tried) {
  const { value, took } = await elapse(dial(dialler));
  assert.deepEqual([value, world.dialled.splice(0), world.open], [outcome, tried, 0]);
  assert.ok(took <= within + 50, `it took ${took} ms`);
}

const [A, B, SIX, OTHER_SIX] = ["192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2"];

test("a distant address is not dropped for one that has no route", async (t) => {
  await want(newWorld(t, [A, SIX], { [A]: 600, [SIX]: "refuses" }), diallerOf("a.test"), A, 600, [A, SIX]);
});

test("a distant or dead server gets no extra dials", async (t) => {
  const [world, dialler] = [newWorld(t, [A, B], { [A]: 400, [B]: 400 }), diallerOf("a.test")];
  await want(world, dialler, A, 400, [A, B]); // its distance is not known yet
  await want(world, dialler, A, 400, [A]);
  world.machines = { [A]: "refuses", [B]: "refuses" };
  await want(world, dialler, "refuses", 0, [A, B]);
});

test("a silent address is raced by one of the other family, and then goes last", async (t) => {
  const world = newWorld(t, [SIX, OTHER_SIX, A], { [SIX]: "silent", [OTHER_SIX]: "silent" });
  await want(world, diallerOf("a.test"), A, 300, [SIX, A]);
  const dialler = diallerOf("b.test");
  world.addresses = [SIX, A];
  await want(world, dialler, A, 300, [SIX, A]);
  await want(world, dialler, A, 0, [A]);
  await want(world, diallerOf(`[${SIX}]`), "no connection in time", 10_000, [SIX]);
});

test("a name keeps its addresses until a name server says otherwise", async (t) => {
  const [world, dialler] = [newWorld(t, [A]), diallerOf("a.test")];
  await want(world, dialler, A, 0, [A]);
  world.addresses = [B];
  await want(world, dialler, B, 0, [B]);
  world.isDown = true;
  for (let i = 0; i < 3; i++) {
    await want(world, dialler, B, i === 0 ? 2000 : 300, [B]); // at first, an outage looks like a slow answer
    await elapse(after(6000));
  }
  Object.assign(world, { isDown: false, addresses: [A] });
  await want(world, dialler, A, 0, [A]);
  await elapse(after(60_000));
  world.addresses = [];
  await want(world, dialler, "ENOTFOUND", 0, []);
});

test("a first name server that is silent does not use up a request's time", async (t) => {
  await want(Object.assign(newWorld(t, [A]), { takes: 5010 }), diallerOf("a.test"), A, 300, [A]);
});

test("names that hang delay no other, and mostly leave the system's threads alone", async (t) => {
  const [world, bad] = [newWorld(t, [A]), [diallerOf("hangs.test"), diallerOf("hangs-too.test")]];
  for (let i = 0; i < 5; i++) bad.forEach(dial);
  await want(world, diallerOf("a.test"), A, 300, [A]);
  for (let second = 0; second < 50; second++) await elapse(after(1000).then(() => bad.forEach(dial)));
  assert.equal(world.lookUps, 3);
});

test("a name with thousands of addresses costs little", async (t) => {
  const many = Array.from({ length: 4000 }, (_, i) => `198.18.${i >> 8}.${i & 255}`);
  const world = newWorld(t, many, Object.fromEntries(many.map((address) => [address, "refuses"])));
  await want(world, diallerOf("a.test"), "refuses", 50, many.slice(0, 32));
});

test("a slow answer still keeps a dial from the old address", async (t) => {
  const [world, dialler] = [newWorld(t, [A]), diallerOf("a.test")];
  await want(world, dialler, A, 0, [A]);
  Object.assign(world, { addresses: [B], takes: 500 });
  await want(world, dialler, B, 500, [B]);
  Object.assign(world, { addresses: [A], takes: 1900 });
  await want(world, dialler, A, 1900, [A]);
});

test("a name keeps its addresses if only the family that it lacks is answered for", async (t) => {
  const [world, dialler] = [newWorld(t, [A]), diallerOf("a.test")];
  await want(world, dialler, A, 0, [A]);
  dns.lookup.mock.mockImplementation(() => Promise.reject(Object.assign(failure("ENOTFOUND"), { errno: -3007 })));
  await want(world, dialler, A, 0, [A]);
});
