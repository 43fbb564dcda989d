// Calls into mcl, a library of pairings that is compiled to WebAssembly. The functions are those of its C header,
// mcl/bn.h. Values are kept here as bytes and copied in for each call, so there is nothing to free.
// embed.js lists those that can be called, and has started the library already.
import { inflateSync } from "fflate/browser";
import { BINARY } from "./mcl-binary.js";

type Exports = Record<string, (...numbers: number[]) => number>;

/** Bytes are passed as a pointer to a copy. */
type Argument = Uint8Array | number;

function packed(): Uint8Array<ArrayBuffer> {
  const text = atob(BINARY);
  const bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return bytes;
}

function instantiate(binary: BufferSource) {
  if (typeof WebAssembly === "undefined") throw new Error("verifying needs WebAssembly, which is turned off here");
  const memory = new WebAssembly.Memory({ initial: 32 });
  const exports = new WebAssembly.Instance(new WebAssembly.Module(binary), { env: { memory } }).exports as Exports;
  return { exports, memory };
}

/** It is made when first needed, so that importing costs little. */
let instance: ReturnType<typeof instantiate> | undefined;

/** Makes it ahead of time. The platform unpacks several times as fast as cold JavaScript, but cannot be waited for in a call. */
export async function preload(): Promise<void> {
  if (instance) return;
  const stream = new Response(packed()).body!.pipeThrough(new DecompressionStream("deflate-raw"));
  const binary = await new Response(stream).arrayBuffer();
  instance ??= instantiate(binary);
}

/** Calls a function whose first parameter points to size bytes of output. The stack limits the arguments to 1 MiB. */
export function call(name: string, size: number, ...args: Argument[]): { output: Uint8Array; returned: number } {
  const { exports, memory } = (instance ??= instantiate(inflateSync(packed())));
  const stack = exports.stackSave();
  try {
    const output = exports.stackAlloc(size);
    const numbers = args.map((argument) => {
      if (typeof argument === "number") return argument;
      const pointer = exports.stackAlloc(argument.length);
      new Uint8Array(memory.buffer).set(argument, pointer);
      return pointer;
    });
    const returned = exports[name](...(size > 0 ? [output, ...numbers] : numbers));
    return { output: new Uint8Array(memory.buffer, output, size).slice(), returned };
  } finally {
    exports.stackRestore(stack);
  }
}

/** Calls a function that has no output but what it returns. */
export const query = (name: string, ...args: Argument[]): number => call(name, 0, ...args).returned;
