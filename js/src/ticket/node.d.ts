// The little of Node that an office uses. Node's own types would let the rest of the package use it by mistake.
declare module "node:fs/promises" {
  interface FileHandle {
    write(bytes: Uint8Array, offset: number, length: number, position: number): Promise<{ bytesWritten: number }>;
    read(bytes: Uint8Array, offset: number, length: number, position: number): Promise<{ bytesRead: number }>;
    stat(): Promise<{ size: number }>;
    sync(): Promise<void>;
    close(): Promise<void>;
  }
  export const constants: { O_RDONLY: number; O_WRONLY: number; O_RDWR: number; O_CREAT: number; O_NONBLOCK: number };
  export function open(path: string, flags: string | number, mode?: number): Promise<FileHandle>;
  export function mkdir(path: string, options: { recursive: true; mode: number }): Promise<unknown>;
  export function readdir(path: string): Promise<string[]>;
  export function readFile(path: string): Promise<Uint8Array & { equals(other: Uint8Array): boolean }>;
  export function lstat(path: string): Promise<{ size: number; mtimeMs: number; isDirectory(): boolean }>;
  export function stat(path: string, options: { bigint: true }): Promise<Record<"dev" | "ino" | "birthtimeNs", bigint>>;
  export function link(from: string, to: string): Promise<void>;
  export function truncate(path: string, size: number): Promise<void>;
  export function realpath(path: string): Promise<string>;
  export function rmdir(path: string): Promise<void>;
  export function rename(from: string, to: string): Promise<void>;
  export function rm(path: string, options?: { force: true }): Promise<void>;
}

declare module "node:fs" {
  export function openSync(path: string, flags: number, mode: number): number;
  export function closeSync(descriptor: number): void;
}

declare module "node:process" {
  export const platform: string;
}

declare module "node:child_process" {
  export function spawnSync(
    command: string,
    words: string[],
    options: { stdio: (string | number)[]; encoding: "utf8" },
  ): { status: number | null; stderr: string; error?: Error };
}
