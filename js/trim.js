// Cuts mcl's WebAssembly down to what this package calls: see "The WebAssembly" in README.md. No instruction is changed.
// A function that is left out becomes a trap, so calling one by mistake is an error, and never another result.

const [EXPORT, START, ELEMENT, CODE, DATA, DATA_COUNT] = [7, 8, 9, 10, 11, 12];
const [CALL, CONSTANT] = [0x10, 0x41];
const TRAP = Buffer.of(0, 0x00, 0x0b);

/** mcl's stack lies between its static data and its heap. */
const STACK = 1 << 20;
// Nearly every indirect call loads its target from an address that stands in the code. All the others were read in the
// disassembly. They use arrays at these addresses, or one of the table's first entries: a function for each size of number.
const ARRAYS = [15872, 16200];
const SIZES = 24;

class Reader {
  at = 0;
  constructor(bytes) {
    this.bytes = bytes;
  }
  get more() {
    return this.at < this.bytes.length;
  }
  number() {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      const byte = this.bytes[this.at++];
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }
  take(length = this.number()) {
    return this.bytes.subarray(this.at, (this.at += length));
  }
  list(item) {
    return Array.from({ length: this.number() }, () => item(this));
  }
}

const number = (n) => (n < 128 ? Buffer.of(n) : Buffer.concat([Buffer.of((n & 127) | 128), number(n >>> 7)]));
const sized = (bytes) => Buffer.concat([number(bytes.length), bytes]);
const list = (items) => Buffer.concat([number(items.length), ...items]);

/** Reads the operands of an instruction of WebAssembly 1.0, or of one that copies or fills memory. */
function operandsOf(code, reader) {
  const within = (first, last) => code >= first && code <= last;
  if (code === 0x0e) return [...reader.list(() => reader.number()), reader.number()];
  if (code === 0x43 || code === 0x44) return reader.take(code === 0x43 ? 4 : 8);
  if (code === 0xfc) return reader.take({ 10: 2, 11: 1 }[reader.number()] ?? 0);
  if (code === 0x11 || within(0x28, 0x3e)) return [reader.number(), reader.number()];
  const hasOne = within(0x02, 0x04) || within(0x0c, 0x10) || within(0x20, 0x24) || within(0x3f, 0x42);
  return hasOne && code !== 0x0f ? [reader.number()] : [];
}

/** The operand of each instruction of one kind in a function. */
function operandsIn(body, kind) {
  const [reader, found] = [new Reader(body), []];
  reader.list(() => [reader.number(), reader.number()]); // its variables
  while (reader.more) {
    const [code] = reader.take(1);
    const [first] = operandsOf(code, reader);
    if (code === kind) found.push(first);
  }
  return found;
}

/** The static data after `start`, which is all that it has changed, so that its code can be left out too. */
function snapshotOf(binary, start) {
  const memory = new WebAssembly.Memory({ initial: 32 });
  const { exports } = new WebAssembly.Instance(new WebAssembly.Module(binary), { env: { memory } });
  start(exports);
  const [all, heap] = [Buffer.from(memory.buffer), exports.stackSave()];
  if (all.subarray(heap).some(Boolean)) throw new Error("mcl has used its heap while it started");
  return all.subarray(0, heap - STACK);
}

/** Returns a module that has only the exports whose names match, and in which `start` has been run already. */
export function trim(binary, names, start) {
  const [file, sections] = [new Reader(binary), new Map()];
  const magic = file.take(8);
  while (file.more) sections.set(file.number(), file.take());
  const read = (id, item) => new Reader(sections.get(id)).list(item);
  const bodies = read(CODE, (reader) => reader.take());
  const exports = read(EXPORT, (reader) => ({ name: reader.take(), kind: reader.number(), index: reader.number() }));
  const [table] = read(ELEMENT, (reader) => reader.take(4) && reader.list(() => reader.number())); // it starts at 1

  const data = snapshotOf(binary, start);
  const wanted = exports.filter(({ name }) => names.test(name));
  const kept = new Set([...wanted.map(({ index }) => index), ...table.slice(0, SIZES)]);
  const keepPointer = (address) => {
    const target = address % 4 === 0 && address < data.length ? table[data.readUInt32LE(address) - 1] : undefined;
    if (target !== undefined) kept.add(target);
  };
  for (let address = ARRAYS[0]; address < ARRAYS[1]; address += 4) keepPointer(address);
  for (const index of kept) {
    for (const callee of operandsIn(bodies[index], CALL)) kept.add(callee);
    operandsIn(bodies[index], CONSTANT).forEach(keepPointer);
  }

  sections.set(EXPORT, list(wanted.map(({ name, index }) => Buffer.concat([sized(name), number(0), number(index)]))));
  sections.set(CODE, list(bodies.map((body, index) => sized(kept.has(index) ? body : TRAP))));
  sections.set(DATA, list([Buffer.concat([Buffer.of(0, CONSTANT, 0, 0x0b), sized(data)])]));
  for (const id of [0, START, DATA_COUNT]) sections.delete(id);
  return Buffer.concat([magic, ...[...sections].flatMap(([id, bytes]) => [number(id), sized(bytes)])]);
}
