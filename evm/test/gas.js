// Prints the gas that each call's execution takes.
import { ofHandover, ofRound } from "../arguments.js";
import { MadeUp } from "./made-up.js";
import { Machine } from "./machine.js";

const table = {};
for (const size of [120, 300]) {
  const [machine, chain] = [await Machine.start(), new MadeUp(size, size / 4)];
  const note = async (what, call) => {
    const result = await call;
    (table[what] ??= {})[size] = machine.gas;
    return result;
  };
  const beacon = await note("deploying, with the keys", machine.beacon(chain.info));
  await beacon("verify", ofRound(chain.round(1)));
  await note("an epoch's first round", beacon("verify", ofRound(chain.round(301))));
  await note("another round of it", beacon("verify", ofRound(chain.round(302))));
  await note("a handover of one key", beacon("follow", ofHandover(chain.renew(20, 1))));
  await note("a handover of a third", beacon("follow", ofHandover(chain.renew(21, size / 3 - 1))));
  for (let i = 0; i <= (2 * size) / 3; i++) await beacon("follow", ofHandover(chain.renew(30 + i, 1, i)));
  await note("a first round, once each signer has renewed alone", beacon("verify", ofRound(chain.round(100_000))));
}
console.table(table);
