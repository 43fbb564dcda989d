import assert from "node:assert/strict";
import * as fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Chain } from "tallyglass";
import { Organiser } from "tallyglass/draw";
import { Office } from "tallyglass/office";
import { Batch } from "../dist/ticket/batch.js";
import { BatchFile } from "../dist/ticket/file.js";
import { Folder, unretiredIn, waitingIn } from "../dist/ticket/folder.js";
import { makeTicketPlan } from "../dist/ticket/ticket.js";
import { vectors } from "./vectors.js";

const all = vectors("tickets");
const chain = Chain.restore(all.info, all.chain);
const organiser = Organiser.load(all.organiser);
const batch = Batch.read(organiser, all.chain, Buffer.from(all.batch));
const DAY = 86_400_000;

async function newFolder(t) {
  const parent = fs.mkdtempSync(join(tmpdir(), "tallyglass-"));
  t.after(() => fs.rmSync(parent, { recursive: true }));
  const folder = new Folder(join(parent, "batches"), organiser, all.chain);
  await folder.make();
  return folder;
}

/** It gives the current round, and no stamp. */
const client = {
  chain,
  lookahead: async () => {},
  latest: async () => ({ round: chain.roundAt(Date.now()) }),
  register: () => new Promise(() => {}),
  finalStamp: () => new Promise(() => {}),
};

/** The clock stands still, in the chain's own time. */
async function withOffice(t, dir, use) {
  t.mock.method(Date, "now", () => +chain.due(1000));
  const office = await Office.open(client, organiser, dir);
  await use(() => office.submit({ method: "integers", count: 1, range: { min: 1, max: 6 } })).finally(() =>
    office.close(),
  );
}

test("a damaged head is taken from another copy", async (t) => {
  t.mock.method(console, "warn", () => {});
  const folder = await newFolder(t);
  const [path, end] = [folder.path("waiting", batch.claim), all.batch.indexOf("\n")];
  for (const backup of [end, all.batch.indexOf("\n", end + 1)]) {
    for (const at of [0, end - 9, end]) {
      const file = Buffer.from(all.batch);
      file[at] ^= 1;
      fs.writeFileSync(path, file);
      fs.writeFileSync(`${path}.bak`, all.batch.slice(0, backup + 1));
      assert.equal((await folder.read(batch.claim))[0].batch.cut(), all.claims.batch);
    }
  }
});

test("a slow copy has every earlier batch", async (t) => {
  const [folder, backup] = [await newFolder(t), await newFolder(t)];
  const take = (name) => fs.cpSync(join(folder.dir, name), join(backup.dir, name), { recursive: true });
  await withOffice(t, folder.dir, (sell) => sell());
  const [[claim, [path]]] = await waitingIn(folder.dir);
  take("done");
  await folder.retire(claim, path);
  for (const name of fs.readdirSync(folder.dir)) if (name !== "done") take(name);
  assert.equal((await backup.read(claim))[0]?.batch.size, 1);
  fs.truncateSync(folder.path("spare", claim)); // as a restore by cp may
  assert.equal((await folder.read(claim))[0].batch.size, 1);
});

test("a batch outlives its retired file at any age", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [folder, past] = [await newFolder(t), batch.head.minute * 60_000];
  const retire = ({ claim }) => folder.retire(claim, folder.path("waiting", claim));
  const retired = folder.path("done", batch.claim);
  await new BatchFile(batch, folder).save();
  await retire(batch);
  fs.utimesSync(retired, past / 1000, past / 1000);
  t.mock.method(Date, "now", () => past + 365 * DAY);
  await retire(Batch.start(organiser, chain, Date.now()));
  fs.writeFileSync(retired, batch.first(1).lines(0));
  assert.equal((await folder.read(batch.claim))[0].batch.size, batch.size);
  fs.rmSync(retired);
  assert.equal((await folder.read(batch.claim))[0].batch.size, batch.size);
});

// No link leads to another file system.
test("a spare needs no link", { skip: !fs.existsSync("/dev/shm") }, async (t) => {
  const [folder, elsewhere] = [await newFolder(t), fs.mkdtempSync("/dev/shm/spare")];
  t.after(() => fs.rmSync(elsewhere, { recursive: true }));
  fs.symlinkSync(elsewhere, join(folder.dir, "spare"));
  await withOffice(t, folder.dir, async (sell) => {
    for (let i = 0; i < 3; i++) {
      await sell();
      const [[claim, [path]]] = await waitingIn(folder.dir);
      assert.deepEqual(fs.readFileSync(folder.path("spare", claim)), fs.readFileSync(path));
    }
  });
});

test("a spare is mended with its file", async (t) => {
  const folder = await newFolder(t);
  const file = new BatchFile(batch, folder);
  await file.save();
  for (const restored of [["waiting", "spare"], ["spare"]]) {
    for (const path of restored.map((state) => folder.path(state, batch.claim))) {
      fs.rmSync(path);
      fs.writeFileSync(path, batch.first(1).lines(0));
    }
    await file.mend();
    assert.equal(fs.readFileSync(folder.path("spare", batch.claim), "utf8"), batch.lines(0));
  }
});

test("a restore over a stopped office keeps its last sales", async (t) => {
  const [folder, backup] = [await newFolder(t), await newFolder(t)];
  await withOffice(t, folder.dir, async (sell) => {
    await sell();
    fs.cpSync(folder.dir, backup.dir, { recursive: true });
    await sell();
  });
  fs.cpSync(backup.dir, folder.dir, { recursive: true });
  let sales = 0;
  for (const claim of await unretiredIn(folder.dir)) {
    const [{ path, batch }] = await folder.read(claim);
    sales += batch.size;
    await folder.retire(claim, path);
  }
  assert.deepEqual([sales, (await waitingIn(folder.dir)).size], [2, 0]);
});

test("a write that fails at the twin is taken back", async (t) => {
  t.mock.method(console, "warn", () => {});
  const folder = await newFolder(t);
  const file = new BatchFile(Batch.start(organiser, chain, +chain.due(1000)), folder);
  const plan = makeTicketPlan(chain, { method: "integers", count: 1, range: { min: 1, max: 6 } });
  const sell = () => {
    file.batch.add(plan, Math.ceil(chain.due(1100) / 1000));
    return file.save();
  };
  await sell();
  fs.mkdirSync(`${file.path}.2`);
  await assert.rejects(sell());
  assert.deepEqual(await file.end(60_000), { saved: 1, isExact: true });
  assert.equal((await folder.read(file.batch.claim))[0].batch.size, 1);
});

test("a write that cannot be taken back gives its order no second ticket", async (t) => {
  t.mock.method(console, "warn", () => {});
  t.mock.method(Date, "now", () => +chain.due(1000));
  const folder = await newFolder(t);
  let office = await Office.open(client, organiser, folder.dir);
  t.after(() => office.close());
  const sell = (order) => office.submit({ method: "integers", count: 1, range: { min: 1, max: 6 }, order });
  await sell("bo-16");
  const [[, [path]]] = await waitingIn(folder.dir);
  fs.mkdirSync(`${path}.2`); // so the next write fails at its last step
  const truncate = t.mock.method(fs.promises, "truncate", () => Promise.reject(new Error("the disk refuses")));
  syncBuiltinESMExports(); // and so does taking it back
  await assert.rejects(sell("ann-17"), { code: "EISDIR" }).finally(() => {
    truncate.mock.restore();
    syncBuiltinESMExports();
  });
  fs.rmdirSync(`${path}.2`);
  assert.match(fs.readFileSync(path, "utf8"), /ann-17/);
  await assert.rejects(sell("ann-17"), { code: "unavailable", message: /opened again/ });
  await sell("cy-18");
  await office.close();
  office = await Office.open(client, organiser, folder.dir);
  assert.deepEqual(await sell("ann-17"), await sell("ann-17"));
  const orders = [];
  for await (const { order } of office.sold()) orders.push(order);
  assert.deepEqual([orders.sort(), office.stats.repeated], [["ann-17", "bo-16", "cy-18"], 2]);
  await office.close();
});

test("a restore gives a folder no second seller", async (t) => {
  const folder = await newFolder(t);
  await withOffice(t, folder.dir, async (sell) => {
    fs.rmSync(join(folder.dir, "lock"));
    let now = Date.now();
    Date.now.mock.mockImplementation(() => (now += 500)); // so that the wait for the lock ends
    const second = Office.open(client, organiser, folder.dir).then((office) => office.close());
    await assert.rejects(second, /another office is using/);
    fs.renameSync(folder.dir, `${folder.dir}.old`);
    await folder.make();
    await assert.rejects(sell(), /has replaced/);
  });
});

test("a removed folder of waiting batches loses nothing", async (t) => {
  const folder = await newFolder(t);
  await withOffice(t, folder.dir, async (sell) => {
    await sell();
    fs.renameSync(join(folder.dir, "waiting"), join(folder.dir, "gone"));
  });
  const [[claim, [path]]] = await waitingIn(folder.dir);
  assert.equal(Batch.read(organiser, all.chain, fs.readFileSync(path)).claim, claim);
});

test("a batch of which only the spare is left is taken up", async (t) => {
  const folder = await newFolder(t);
  await withOffice(t, folder.dir, (sell) => sell());
  const claims = new Set((await waitingIn(folder.dir)).keys());
  fs.rmSync(join(folder.dir, "waiting"), { recursive: true });
  assert.equal(claims.size, 1);
  assert.deepEqual(await unretiredIn(folder.dir), claims);
});

test("a running office asks for the lookahead again", async (t) => {
  await withOffice(t, (await newFolder(t)).dir, async (sell) => {
    const { mock } = t.mock.method(client, "lookahead");
    await sell();
    assert.equal(mock.callCount(), 1);
  });
});

// A kill can leave the twin a write behind the file, or only its name.
test("a restore keeps what was claimed after a kill", async (t) => {
  for (const written of [[""], ["", ".1"]]) {
    const folder = await newFolder(t);
    const file = new BatchFile(batch.first(1), folder);
    await file.save();
    for (const end of written) fs.appendFileSync(file.path + end, batch.lines(1));
    const claimed = (await folder.read(batch.claim))[0].batch.size;
    for (const path of [file.path, `${file.path}.1`, folder.path("spare", batch.claim)]) {
      fs.writeFileSync(path, batch.first(1).lines(0));
    }
    const [left] = await folder.read(batch.claim);
    assert.equal(left.batch.size, claimed);
    await folder.retire(batch.claim, left.path);
    assert.equal((await waitingIn(folder.dir)).size, 0);
  }
});
