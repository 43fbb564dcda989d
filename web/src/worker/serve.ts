import { page } from "./rounds.js";

/** Does the jobs that the page asks for. */
export function serve(jobs: Record<string, (...args: never[]) => unknown>): void {
  onmessage = async ({ data: { job, args, hidden }, ports: [reply] }) => {
    if (!job) return void (page.hidden = hidden);
    try {
      reply.postMessage({ value: await jobs[job](...(args as never[])) });
    } catch (error) {
      reply.postMessage({ error: error instanceof Error ? error.message : String(error) });
    }
  };
}
