// A real network for tests, here and in web/. TALLYGLASS names a built binary; otherwise Go builds one.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const root = fileURLToPath(new URL("../../..", import.meta.url));

async function untilItServes(url) {
  for (const deadline = Date.now() + 30_000; Date.now() < deadline; await sleep(20)) {
    const response = await fetch(`${url}/v1/rounds/latest`).catch(() => undefined);
    await response?.arrayBuffer();
    if (response?.ok) return;
  }
  throw new Error(`the devnet's mirror at ${url} gives no latest round`);
}

export async function startDevnet(...flags) {
  const dir = mkdtempSync(join(tmpdir(), "tallyglass-js-"));
  const binary = process.env.TALLYGLASS ? resolve(process.env.TALLYGLASS) : join(dir, "tallyglass");
  if (!process.env.TALLYGLASS) execFileSync("go", ["build", "-o", binary, "./cmd/tallyglass"], { cwd: root });
  const child = spawn(binary, ["devnet", "--dir", join(dir, "net"), ...flags], { stdio: ["ignore", "pipe", "pipe"] });
  const ended = once(child, "exit");
  process.on("exit", () => child.kill("SIGINT"));

  let output = "";
  await new Promise((resolve, reject) => {
    child.stderr.on("data", (data) => (output += data));
    child.stdout.on("data", (data) => /^round 1 /m.test((output += data)) && resolve());
    ended.then(() => reject(new Error(`the devnet ended:\n${output}`)), reject);
  });
  const layout = JSON.parse(readFileSync(join(dir, "net", "devnet.json"), "utf8"));
  // That round may have come from a member. A mirror answers 503 until it knows that it has caught up.
  for (const { url } of layout.mirrors) await untilItServes(url);
  return {
    ...layout,
    binary,
    dir,
    /** Runs the Go command in the scratch folder, and returns what it prints. */
    tallyglass: (...args) => execFileSync(binary, args, { cwd: dir, encoding: "utf8", stdio: "pipe" }),
    async stop() {
      child.kill("SIGINT");
      await ended;
      rmSync(dir, { recursive: true, force: true });
    },
  };
}

/** A closing time that is just past, so that a test need not wait for it. */
export const lastMinute = () => new Date(Math.floor(Date.now() / 60_000) * 60_000);
