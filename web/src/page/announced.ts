// Lottos whose ID is on tickets, and whose bets are still to be registered.
import { closingTime } from "../../../js/src/registry/id.js";
import type { Announced } from "../worker/organise.js";
import { linkTo } from "./address.js";
import { beacon, known, on, timesOf } from "./beacon.js";
import { byId, el, fill, name, notice } from "./dom.js";
import { button, copyable, fileNames, onChosen, save } from "./files.js";
import { saveKey } from "./key.js";
import { runOnce } from "./verifier.js";
import { describe, moment, sentence } from "./words.js";

/** Each has an item of its own, so that no tab writes over another's. */
const PREFIX = "tallyglass.lotto.";

const lottos = new Map<string, Announced>();
let choose: (lotto: Announced) => void;

/** A browser may refuse its storage. The files that were saved with a lotto then bring it back. */
function inStorage(use: (storage: Storage) => void): void {
  try {
    use(localStorage);
  } catch {
    // It lasts as long as the page.
  }
}

function dating({ plan, unsent, dated }: Announced): string {
  if (unsent) return "The ID is being put on the chain, so that checkers can date it. Keep this page open until then.";
  if (dated) return "The chain holds this ID, so checkers can date it.";
  if (dated === undefined && plan.registration!.ahead) return "";
  return "The chain does not hold this ID from before its closing time, so each player must vouch for it.";
}

const sending = new Set<string>();

/** A failure leaves it for the next visit. */
async function send({ id, unsent }: Announced): Promise<void> {
  if (!unsent || !beacon.url || sending.has(id)) return;
  sending.add(id);
  const ending = await runOnce("register", beacon.url, known(), unsent).catch(() => undefined);
  const lotto = lottos.get(id);
  if (!ending || !lotto) return;
  store({ ...lotto, unsent: undefined, dated: ending.due !== undefined && ending.due <= +closingTime(id) });
  const note = document.getElementById(`announced-id-${id}`)?.closest("details")?.querySelector(".dating");
  if (note) note.textContent = dating(lottos.get(id)!);
}

function card(lotto: Announced): HTMLElement {
  const [{ id, plan }, closes] = [lotto, +closingTime(lotto.id)];
  const when = `between ${moment(closes)} and ${moment(timesOf(beacon.info!, closes).lastChance)}`;
  const remove = () => confirm("Without its bets this lotto will be void. Forget it?") && forgetAnnounced(id);
  const shown = el(
    "details.mine",
    el("summary", el("strong", name(plan.title)), ` closes on ${moment(closes)}`),
    notice("warn", "Announced, and not registered yet", `Register its bets ${when}, or it is void.`),
    el("p.dating", dating(lotto)),
    el(
      "p.publish",
      `${sentence(describe(plan))} Print the ID on every ticket, and sell none after the closing time. `,
      `Keep ${fileNames(id, plan).announced} and your secret key, which were saved: another browser needs both.`,
    ),
    copyable(`announced-id-${id}`, "The draw ID, for tickets", id, { isId: true }),
    copyable(`announced-link-${id}`, "Its page, for a QR code", linkTo(beacon.url, { id, fragment: "" })),
    el(
      "div.actions",
      button(`bets-${id}`, "Load its bets", () => choose(lotto)),
      button(`drop-${id}`, "Forget this lotto", remove),
    ),
  );
  return Object.assign(shown, { open: true });
}

function showAll(): void {
  inStorage((storage) => {
    for (const [key, text] of Object.entries(storage))
      if (key.startsWith(PREFIX)) lottos.set(key.slice(PREFIX.length), JSON.parse(text));
  });
  const ours = [...lottos.values()].filter(({ plan }) => plan.chain === beacon.info?.chain);
  fill(byId("announced"), ours.length > 0 && el("h3", "Your lottos that wait for their bets"), ...ours.map(card));
  for (const lotto of ours) void send(lotto);
}

function store(lotto: Announced): void {
  lottos.set(lotto.id, lotto);
  inStorage((storage) => storage.setItem(PREFIX + lotto.id, JSON.stringify(lotto)));
}

function keep(lotto: Announced): void {
  store({ ...lottos.get(lotto.id), ...lotto });
  showAll();
  byId(`announced-id-${lotto.id}`).focus();
}

/** Only its key can register an ID that is on tickets, so that is saved too. */
export async function addAnnounced(made: Announced): Promise<void> {
  const lotto = announcedAs(made.plan) ?? made; // or one lotto would have two IDs
  save(new Blob([`${JSON.stringify(lotto.plan)}\n`]), fileNames(lotto.id, lotto.plan).announced);
  await saveKey();
  keep(lotto);
}

const termsOf = ({ chain, title, drums, lotto, registration }: Announced["plan"]) =>
  JSON.stringify([chain, title, drums, lotto, { ...registration, ahead: undefined }]);

/** The lotto with a plan's terms, whenever it was announced. */
export function announcedAs(plan: Announced["plan"]): Announced | undefined {
  showAll(); // another tab may have announced it
  return [...lottos.values()].find((lotto) => termsOf(lotto.plan) === termsOf(plan));
}

export function forgetAnnounced(id: string): void {
  lottos.delete(id);
  inStorage((storage) => storage.removeItem(PREFIX + id));
  showAll();
}

export function startAnnounced(onChoose: typeof choose): void {
  choose = onChoose;
  on("chain", showAll);
  onChosen(byId("load-announced"), async (file) => {
    try {
      const lotto = await runOnce("readAnnounced", await file.slice(0, 1 << 16).text());
      if (lotto.plan.chain !== beacon.info?.chain) throw new Error("it is not of this mirror’s chain");
      keep(lotto);
    } catch (error) {
      fill(byId("planning"), notice("bad", "That lotto cannot be loaded", sentence((error as Error).message)));
    }
  });
}
