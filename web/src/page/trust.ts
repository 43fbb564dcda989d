// Which chain the page believes in, and on whose word.
import { beacon, connect, fromDisk, on, recall, remember } from "./beacon.js";
import { byId, fill, groups } from "./dom.js";

function show(): void {
  const { trusted, info } = beacon;
  const hash = trusted || info?.chain;
  fill(byId("chain"), ...(hash ? groups(hash) : []));
  byId("chain-source").textContent = trusted
    ? "Everything here is checked against the hash that you gave:"
    : hash
      ? "So far, you have only this mirror’s word that the hash is:"
      : "No hash is known yet.";
  if (!info) return;
  const { members, period_ms } = info.genesis;
  const faults = Math.floor((members.length - 1) / 3);
  byId("pitch").textContent =
    `Every ${period_ms === 1000 ? "second" : `${period_ms / 1000} seconds`}, ${members.length} operators make one ` +
    `random value together. ${faults > 1 ? `Even ${faults} of them in league cannot` : "No one of them can"} ` +
    "steer it, or know it early.";
}

export function startTrust(): void {
  const [trusted, mirror] = ["trusted", "mirror"].map((id) => byId<HTMLInputElement>(id));
  // Neither is ever read from a link: a dishonest organiser would send one that names a rigged chain.
  [trusted.value, mirror.value] = [recall("trusted"), recall("mirror")];
  mirror.hidden = mirror.labels![0].hidden = !fromDisk;
  const apply = () => connect(fromDisk ? mirror.value : new URL(".", location.href).href, trusted.value);
  byId("settings").onsubmit = (event) => {
    event.preventDefault();
    remember("trusted", (trusted.value = trusted.value.trim().toLowerCase()));
    remember("mirror", mirror.value);
    apply();
  };
  on("chain", show);
  apply();
}
