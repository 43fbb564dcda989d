// For lab/scripts/lotto.sh: node bench-lotto.js CHAIN RECEIPT LIST [PROOFS]
import { readFileSync } from "node:fs";
import * as draw from "../dist/draw/index.js";
import { Lotto } from "../dist/importer/index.js";

const [chain, ...paths] = process.argv.slice(2);
const [receipt, file, proofs] = paths.map((path) => readFileSync(path));

function timed(title, work) {
  const [start, cpu] = [performance.now(), process.cpuUsage()];
  const value = work();
  const [wall, user] = [(performance.now() - start) / 1e3, process.cpuUsage(cpu).user / 1e6];
  console.log(`${wall.toFixed(3)} s ${user.toFixed(3)} s user   ${title}, in TypeScript`);
  return value;
}

const { plan, plan_hash } = JSON.parse(receipt);
const trust = { chain, plan: plan_hash };
const list = timed("hash the list", () => draw.checkList(plan, file));
const { result } = timed("verify the receipt", () => draw.verifyReceipt(receipt, trust, list));
if (proofs) {
  const lotto = new Lotto(plan);
  const { prizes } = timed("all classes", () => lotto.tally(list, result));
  for (const { name, count, stake = 0 } of prizes) console.log(["prize", name, count, stake].join("\t"));
  const own = String(proofs).split(/(?<=^}\n)/m);
  timed("one ticket, from its proofs", () =>
    own.map((proof) => lotto.winsOf(draw.verifyEntry(proof, trust).name, result)),
  );
}
