// Checks a long lineage's certificates on all of a machine's cores.
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { allSigned, type Signed } from "../beacon/certificates.js";
import { nextTask } from "../steps.js";

/** Fewer certificates do not pay for a thread's start, nor for decoding a committee's keys again. */
const FEWEST = 32;
/** So many are checked in this thread between two pauses. */
const SLICE = 16;
/** An unused thread ends after so many milliseconds. */
const LINGER = 2000;

const idle = new Map<Worker, ReturnType<typeof setTimeout>>();

function take(): Worker {
  for (const [worker, timer] of idle) {
    idle.delete(worker);
    clearTimeout(timer);
    worker.ref();
    return worker;
  }
  return new Worker(new URL("./thread.js", import.meta.url), { execArgv: [] });
}

function giveBack(worker: Worker): void {
  worker.removeAllListeners("error").unref(); // its other listeners are Node's own, and deliver the next message
  const timer = setTimeout(() => idle.delete(worker) && worker.terminate(), LINGER);
  idle.set(worker, timer);
  (timer as unknown as { unref?(): void }).unref?.();
}

function inThread(part: readonly Signed[]): Promise<boolean> {
  return new Promise((resolve, reject) => {
    const worker = take();
    worker.once("error", reject).once("message", (passed) => {
      giveBack(worker);
      resolve(passed === true);
    });
    worker.postMessage(part.map((signed) => ({ ...signed, keys: signed.keys.map(({ bytes }) => bytes) })));
  });
}

async function here(all: readonly Signed[]): Promise<boolean> {
  for (let at = 0; at < all.length; at += SLICE) {
    if (at > 0) await nextTask();
    if (!allSigned(all.slice(at, at + SLICE))) return false;
  }
  return true;
}

export async function allSignedInThreads(all: readonly Signed[], cores = availableParallelism()): Promise<boolean> {
  const count = Math.min(cores, Math.floor(all.length / FEWEST));
  if (count < 2) return here(all);
  const edge = (i: number) => Math.floor((i * all.length) / count);
  const parts = Array.from({ length: count }, (_, i) => all.slice(edge(i), edge(i + 1)));
  // A bundler leaves the thread's file out, and a process may be forbidden to have threads.
  const verdicts = await Promise.all(parts.map((part) => inThread(part).catch(() => here(part))));
  return verdicts.every(Boolean);
}
