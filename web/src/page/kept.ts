// The draws that were made in this browser. A file can be far too large for localStorage, so they are in IndexedDB.
import type { Ending, Planned } from "../worker/organise.js";

/** `late` means that the stamp came so soon after the plan was made that its closing time must have passed by then. */
export type Ended = Ending & { late?: boolean };

export interface Kept extends Planned {
  /** When it was made. */
  made: number;
  /** What a stamp has proved. Until it is set, every visit goes on registering the draw. */
  ending?: Ended;
}

const STORE = "draws";

/**
 * Tells every tab that the draws have changed, or one would go on registering a draw that has been forgotten. A message is
 * the ID of a draw that was forgotten before it was registered, or else empty.
 */
export function openChannel(): Pick<BroadcastChannel, "onmessage" | "postMessage"> {
  try {
    return new BroadcastChannel("tallyglass.draws");
  } catch {
    return { onmessage: null, postMessage() {} }; // Firefox forbids it along with storage, so tabs share no draws
  }
}

/** Runs one request, and waits until it is on the disk. It fails if storage is forbidden or full. */
function transact<T>(mode: IDBTransactionMode, ask: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("tallyglass");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE, { keyPath: "id" });
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      try {
        const transaction = opening.result.transaction(STORE, mode, { durability: "strict" });
        const request = ask(transaction.objectStore(STORE));
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
      } catch (error) {
        reject(error);
      }
      opening.result.close(); // which lets the transaction finish
    };
  });
}

export const keptDraws = (): Promise<Kept[]> => transact("readonly", (store) => store.getAll());

/**
 * Changes what is kept for a draw's ID, unless that is another plan, and says whether it was this one or none. The look and
 * the change are one transaction, so neither another tab nor a failed read can make one plan take another's place.
 */
async function change({ id, signed }: Kept, how: (store: IDBObjectStore, earlier?: Kept) => unknown): Promise<boolean> {
  const isOurs = (earlier?: Kept) => !earlier || earlier.signed === signed;
  const earlier = await transact("readwrite", (store) => {
    const request: IDBRequest<Kept | undefined> = store.get(id);
    request.onsuccess = () => isOurs(request.result) && how(store, request.result);
    return request;
  });
  return isOurs(earlier);
}

/** The same plan may come again with another link, which is private where the first was public. */
export async function keep(draw: Kept): Promise<"kept" | "taken" | "refused"> {
  void navigator.storage?.persist?.().catch(() => {}); // or the browser may clear the draws when its disk is short
  return change(draw, (store, earlier) => store.put({ ...earlier, ...draw })).then(
    (isOurs) => (isOurs ? "kept" : "taken"),
    () => "refused",
  );
}

/** It does not bring back a draw that another tab has forgotten meanwhile. */
export const keepEnding = (draw: Kept, ending: Ended) =>
  change(draw, (store, earlier) => earlier && store.put({ ...earlier, ending })).catch(() => {});

export const forget = (draw: Kept) => change(draw, (store) => store.delete(draw.id)).catch(() => {});
