// Which chain the page believes in, and on whose word.
import { ownMirror } from "./address.js";
import { beacon, connect, fromDisk, on, recall, remember, sitting } from "./beacon.js";
import { byId, fill, groups } from "./dom.js";

function show(): void {
  const { trusted, schedule } = beacon;
  const hash = trusted || schedule?.chain;
  fill(byId("chain"), ...(hash ? groups(hash) : []));
  byId("chain-source").textContent = trusted
    ? "Everything here is checked against the hash that you gave:"
    : hash
      ? "So far, you have only this mirror’s word that the hash is:"
      : "No hash is known yet.";
}

function pitch(): void {
  const committee = sitting();
  if (!committee) return;
  const { period_ms } = beacon.schedule!.genesis;
  const faults = committee.size - committee.quorum;
  const text =
    `Every ${period_ms === 1000 ? "second" : `${period_ms / 1000} seconds`}, ${committee.size} operators make one ` +
    `random value together. ${faults > 1 ? `Even ${faults} of them in league cannot` : "No one of them can"} ` +
    "steer it, or know it early.";
  if (byId("pitch").textContent !== text) byId("pitch").textContent = text;
}

export function startTrust(): void {
  const [trusted, mirror] = ["trusted", "mirror"].map((id) => byId<HTMLInputElement>(id));
  // Neither is ever read from a link: a dishonest organiser would send one that names a rigged chain.
  [trusted.value, mirror.value] = [recall("trusted"), recall("mirror")];
  mirror.hidden = mirror.labels![0].hidden = !fromDisk;
  const apply = () => connect(fromDisk ? mirror.value : ownMirror(), trusted.value);
  byId("settings").onsubmit = (event) => {
    event.preventDefault();
    remember("trusted", (trusted.value = trusted.value.trim().toLowerCase()));
    remember("mirror", mirror.value);
    apply();
  };
  on("chain", show);
  on("news", pitch);
  apply();
}
