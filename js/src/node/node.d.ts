// The little of Node that the dialler uses. Node's own types would let the rest of the package use it by mistake.
declare module "node:dns/promises" {
  export class Resolver {
    constructor(options: { timeout: number; tries: number });
    resolve(host: string, type: "A" | "AAAA"): Promise<string[]>;
  }
  const dns: {
    Resolver: typeof Resolver;
    lookup(host: string, options: { all: true }): Promise<{ address: string }[]>;
  };
  export default dns;
}

declare module "node:net" {
  export interface Socket {
    on(event: "connect" | "error", listener: (error: Error) => void): Socket;
    destroy(): void;
  }
  const net: {
    isIP(host: string): number;
    connect(options: { host: string; port: number; [option: string]: unknown }): Socket;
  };
  export default net;
}

declare module "node:os" {
  export function availableParallelism(): number;
}

declare module "node:worker_threads" {
  export class Worker {
    constructor(file: URL, options: { execArgv: string[] });
    once(event: "message" | "error", listener: (value: unknown) => void): this;
    removeAllListeners(event: "error"): this;
    postMessage(value: unknown): void;
    ref(): void;
    unref(): void;
    terminate(): Promise<number>;
  }
  export const parentPort: {
    on(event: "message", listener: (value: never) => void): void;
    postMessage(value: unknown): void;
  };
}

declare module "node:crypto" {
  export function createHash(name: "sha256"): { update(bytes: Uint8Array): { digest(): Uint8Array } };
}
