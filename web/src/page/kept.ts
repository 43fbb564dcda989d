// The draws that were made in this browser. A file can be far too large for localStorage, so they are in IndexedDB.
import type { Ending, Planned } from "../worker/organise.js";

export interface Kept extends Planned {
  /** When it was made. */
  made: number;
  /** What a stamp has proved. Until it is set, every visit goes on registering the draw. */
  ending?: Ending;
}

const STORE = "draws";

/** Runs one request, and waits until it is on the disk. It fails if storage is forbidden or full. */
function transact<T>(mode: IDBTransactionMode, ask: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("tallyglass");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE, { keyPath: "id" });
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE, mode, { durability: "strict" });
      const request = ask(transaction.objectStore(STORE));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close(); // which lets the transaction finish
    };
  });
}

export const keptDraws = (): Promise<Kept[]> => transact("readonly", (store) => store.getAll()).catch(() => []);

/** Says whether the draw is kept now. */
export const keep = (draw: Kept): Promise<boolean> =>
  transact("readwrite", (store) => store.put(draw)).then(Boolean, () => false);

/** Adds an ending, unless another tab has forgotten the draw meanwhile, or has put another in its place. */
export const keepEnding = ({ id, signed }: Kept, ending: Ending) =>
  transact("readwrite", (store) => {
    const request = store.get(id);
    request.onsuccess = () => request.result?.signed === signed && store.put({ ...request.result, ending });
    return request;
  }).catch(() => {});

export const forget = (id: string) => transact("readwrite", (store) => store.delete(id)).catch(() => {});
