import type { Jobs } from "../worker/main.js";
import type { News } from "../worker/rounds.js";

/** The worker's source, which the build puts here. */
declare const WORKER: string;
const source = URL.createObjectURL(new Blob([WORKER], { type: "text/javascript" }));

/** A worker. Once stopped it says nothing more, so an old answer can never replace a newer one. */
export class Verifier {
  readonly #worker = new Worker(source);
  #stopped = false;
  readonly #broken = new Promise((resolve) => (this.#worker.onerror = resolve));

  /** A worker cannot see whether its page is hidden. */
  readonly #tellHidden = () => this.#worker.postMessage({ hidden: document.hidden });

  constructor(listen?: (news: News) => void) {
    this.#worker.onmessage = ({ data }) => this.#stopped || listen?.(data);
    document.addEventListener("visibilitychange", this.#tellHidden);
    this.#tellHidden();
  }

  run<J extends keyof Jobs>(job: J, ...args: Parameters<Jobs[J]>): Promise<Awaited<ReturnType<Jobs[J]>>> {
    return new Promise((resolve, reject) => {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = ({ data }) => {
        port1.close();
        if (this.#stopped) return;
        if ("error" in data) reject(new Error(data.error));
        else resolve(data.value);
      };
      void this.#broken.then(() => reject(new Error("this browser could not run the verifier")));
      this.#worker.postMessage({ job, args }, [port2]);
    });
  }

  stop(): void {
    this.#stopped = true;
    document.removeEventListener("visibilitychange", this.#tellHidden);
    this.#worker.terminate();
  }
}

/** Does a job in a worker of its own. */
export function runOnce<J extends keyof Jobs>(job: J, ...args: Parameters<Jobs[J]>) {
  const verifier = new Verifier();
  return verifier.run(job, ...args).finally(() => verifier.stop());
}
