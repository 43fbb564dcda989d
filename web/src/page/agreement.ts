// Whether the members still agree on new rounds. Verified rounds cannot show that, since they were fixed minutes
// ago. So this is the mirror's word: it can only add a warning, and none of its text is shown.
import { beacon, on } from "./beacon.js";

const ASK_EVERY = 15_000;
const ASK_IN_TROUBLE_EVERY = 5_000;

/** Set while agreement is overdue or has stopped. `endsAt` is when rounds will stop, by this computer's clock. */
export let stall: { stopped: boolean; endsAt: number } | undefined;

async function ask(): Promise<void> {
  const { url, schedule } = beacon;
  if (!schedule || document.hidden) return;
  const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(ASK_IN_TROUBLE_EVERY) });
  const { chain, agreement } = await response.json();
  if (chain !== beacon.schedule?.chain) return;
  const { state, rounds_stop_in_ms: left } = agreement;
  if ((state !== "stopped" && state !== "overdue") || !Number.isSafeInteger(left)) {
    stall = undefined;
    return;
  }
  // A time that moved by a second or two would have the warning read aloud again.
  const endsAt = Date.now() + left;
  const same = stall && Math.abs(stall.endsAt - endsAt) < 2 * ASK_IN_TROUBLE_EVERY;
  stall = { stopped: state === "stopped", endsAt: same ? stall!.endsAt : endsAt };
}

export function startAgreement(): void {
  let timer = 0;
  async function poll() {
    await ask().catch(() => (stall = undefined)); // a mirror that does not answer has a warning of its own
    clearTimeout(timer);
    timer = setTimeout(poll, stall ? ASK_IN_TROUBLE_EVERY : ASK_EVERY);
  }
  on("chain", () => {
    stall = undefined;
    void poll();
  });
  document.addEventListener("visibilitychange", poll);
}
