import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "../../js/test/known.js";
import { ofHandover } from "../arguments.js";
import { MadeUp } from "./made-up.js";
import { Machine } from "./machine.js";

test(
  "a handover of a third of 600 members fits in a transaction",
  knownBug("PU14", /it failed after 16\d{6} gas/, async () => {
    const [machine, chain] = [await Machine.start(), new MadeUp(600, 150)];
    const beacon = await machine.beacon(chain.info);
    await beacon("follow", ofHandover(chain.renew(3, 199))).catch(() =>
      assert.fail(`it failed after ${machine.gas} gas`),
    );
  }),
);
