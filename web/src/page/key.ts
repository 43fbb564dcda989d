// The organiser's key. The browser keeps the one that it made, and a loaded one never overwrites that.
import { recall, remember } from "./beacon.js";
import { byId, fill, groups, notice } from "./dom.js";
import { onChosen, save } from "./files.js";
import { Verifier } from "./verifier.js";
import { sentence } from "./words.js";

type Key = { key: string; file: string };

let current: Promise<Key> | undefined;

async function read(file?: string): Promise<Key> {
  const verifier = new Verifier();
  return verifier.run("readKey", file).finally(() => verifier.stop());
}

function show(key: Key, source: string): Key {
  fill(byId("key"), ...groups(key.key));
  fill(byId("key-status"), `That is the key’s public part. ${source}`);
  return key;
}

async function browsersOwn(): Promise<Key> {
  const key = await read(recall("key") || undefined).catch(() => read());
  remember("key", key.file);
  const kept = recall("key") === key.file;
  return show(
    key,
    kept ? "This browser keeps the secret part." : "This browser cannot keep the secret part, so save it now.",
  );
}

export const organiserKey = () => (current ??= browsersOwn());

async function saveKey(): Promise<void> {
  const { key, file } = await organiserKey();
  save(new Blob([file]), `secret-organiser-${key.slice(0, 8)}.key`);
}

export function startKey(): void {
  byId("save-key").onclick = saveKey;
  onChosen(byId("load-key"), async (file) => {
    try {
      const key = await read(await file.slice(0, 4096).text());
      await current;
      current = Promise.resolve(show(key, `The key is from ${file.name}, and is used until you close this page.`));
    } catch (error) {
      fill(byId("key-status"), notice("bad", "That is not an organiser’s key", sentence((error as Error).message)));
    }
  });
}
