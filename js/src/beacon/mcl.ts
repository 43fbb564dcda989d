// Calls into mcl, a library of pairings that is compiled to WebAssembly. The functions are those of its C header,
// mcl/bn.h. Values are kept here as bytes and copied in for each call, so there is nothing to free.
// embed.js lists those that can be called, and has started the library already.
import { inflateSync } from "fflate/browser";
import { BINARY } from "./mcl-binary.js";

type Exports = Record<string, (...numbers: number[]) => number>;

/** Bytes are passed as a pointer to a copy. */
type Argument = Uint8Array | number;

function instantiate() {
  if (typeof WebAssembly === "undefined") throw new Error("verifying needs WebAssembly, which is turned off here");
  const text = atob(BINARY);
  const packed = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) packed[i] = text.charCodeAt(i);
  const memory = new WebAssembly.Memory({ initial: 32 });
  const module = new WebAssembly.Module(inflateSync(packed));
  const exports = new WebAssembly.Instance(module, { env: { memory } }).exports as Exports;
  return { exports, memory };
}

/** It is made when first needed, so that importing costs little. */
let instance: ReturnType<typeof instantiate> | undefined;

/** Calls a function whose first parameter points to size bytes of output. The stack limits the arguments to 1 MiB. */
export function call(name: string, size: number, ...args: Argument[]): { output: Uint8Array; returned: number } {
  const { exports, memory } = (instance ??= instantiate());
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
