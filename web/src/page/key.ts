// The organiser's key. The browser keeps the one that it made, and a loaded one never overwrites that.
import { byId, fill, groups, notice } from "./dom.js";
import { onChosen, save } from "./files.js";
import { runOnce } from "./verifier.js";
import { sentence } from "./words.js";

type Key = { key: string; file: string };

let current: Promise<Key> | undefined;

const read = (file?: string): Promise<Key> => runOnce("readKey", file);

function show(key: Key, source: string): Key {
  fill(byId("key"), ...groups(key.key));
  fill(byId("key-status"), `That is the key’s public part. ${source}`);
  return key;
}

const STORED_AS = "tallyglass.key";

/**
 * Stores a new key only if the browser has just been seen to have none, and returns the one that it has. Another tab may
 * have made one while this key was being made.
 */
function keptOr({ file }: Key): string | undefined {
  try {
    if (!localStorage.getItem(STORED_AS)) localStorage.setItem(STORED_AS, file);
    return localStorage.getItem(STORED_AS) ?? undefined;
  } catch {
    return undefined;
  }
}

async function browsersOwn(): Promise<Key> {
  const made = await read();
  const file = keptOr(made);
  const kept = file && (await read(file).catch(() => undefined));
  if (kept) return show(kept, "This browser keeps the secret part.");
  const why = file ? "cannot read the key that it keeps, and has left it alone" : "cannot keep a key";
  byId<HTMLDetailsElement>("own-key").open = true;
  return show(made, `This browser ${why}. This one lasts only until you close the page, so save it now.`);
}

export const organiserKey = () => (current ??= browsersOwn());

export async function saveKey(): Promise<void> {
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
