// The little of Node that an office uses. Node's own types would let the rest of the package use it by mistake.
declare module "node:fs/promises" {
  interface FileHandle {
    write(bytes: Uint8Array, offset: number, length: number, position: number): Promise<{ bytesWritten: number }>;
    sync(): Promise<void>;
    close(): Promise<void>;
  }
  export const constants: { O_WRONLY: number; O_CREAT: number };
  export function open(path: string, flags: string | number, mode?: number): Promise<FileHandle>;
  export function mkdir(path: string, options: { recursive: true; mode: number }): Promise<unknown>;
  export function readdir(path: string): Promise<string[]>;
  export function readFile(path: string, encoding: "utf8"): Promise<string>;
  export function rename(from: string, to: string): Promise<void>;
  export function rm(path: string): Promise<void>;
}

declare module "proper-lockfile" {
  interface Options {
    lockfilePath: string;
    retries: { retries: number; factor: number };
    onCompromised: (error: Error) => void;
  }
  export function lock(path: string, options: Options): Promise<() => Promise<void>>;
}
