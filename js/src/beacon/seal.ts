// SPEC.md, section 8.
import { chunks, cut, equal, fromHex, hash, toHex } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { anyHex, array, hex, object } from "../json.js";
import type { Params } from "./genesis.js";
import { epochRoot, type Header, HEADER_SIZE, readHeader } from "./header.js";
import type { Lineage } from "./lineage.js";

/** What fixes the rounds of one block ahead of time, and pins their certificates. */
export interface Seal {
  readonly epochs: readonly string[];
  readonly pin: string;
  readonly evidence: string;
}

export const sealShape = ({ genesis }: Params) =>
  object<Seal>({ epochs: array(anyHex, genesis.cap), pin: hex(HEADER_SIZE), evidence: anyHex });

/** The length of each epoch depends on the committee, which the first header names. */
function sizesOf(lineage: Lineage, start: Uint8Array) {
  if (start.length < HEADER_SIZE) throw malformed("the seal is cut short");
  const { certificateSize } = lineage.find(readHeader(start.subarray(0, HEADER_SIZE)));
  return { certificateSize, epochSize: HEADER_SIZE + certificateSize + 96 * lineage.params.B };
}

/** Turns the binary form into the usual one, which is still to be checked. */
export function expandSeal(lineage: Lineage, bytes: Uint8Array): Seal {
  const { epochSize } = sizesOf(lineage, bytes);
  const [epochs, pin, evidence] = cut(bytes, lineage.params.genesis.cap * epochSize, HEADER_SIZE);
  if (pin.length < HEADER_SIZE) throw malformed("the seal is cut short");
  const each = Object.freeze(chunks(epochs, epochSize).map(toHex));
  return Object.freeze({ epochs: each, pin: toHex(pin), evidence: toHex(evidence) });
}

export function checkSeal(lineage: Lineage, seal: Seal): void {
  const { params } = lineage;
  const { certificateSize, epochSize } = sizesOf(lineage, fromHex(seal.epochs[0]));
  if (seal.epochs.some(({ length }) => length !== 2 * epochSize)) throw malformed(`an epoch has ${epochSize} bytes`);
  const epochs = seal.epochs.map((epoch) => {
    const [header, certificate, vs] = cut(fromHex(epoch), HEADER_SIZE, certificateSize);
    return { header: readHeader(header), certificate, vs };
  });
  const [pin, evidence] = [readHeader(fromHex(seal.pin)), fromHex(seal.evidence)];
  lineage.find(pin).checkSize(evidence);
  checkLinks(params, epochs, pin);
  lineage.accept(pin, evidence);
}

interface Epoch {
  header: Header;
  certificate: Uint8Array;
  vs: Uint8Array;
}

/** Steps 1 to 3: the header after a block hashes all of it. */
export function checkLinks(params: Params, epochs: Epoch[], pin: Header): void {
  const headers = [...epochs.map(({ header }) => header), pin];
  check(headers[0].epoch % params.genesis.cap === 0, "the seal does not start a block");
  let running = headers[0].certificates;
  epochs.forEach(({ certificate, vs }, i) => {
    const { epoch, root, bytes } = headers[i];
    check(epoch * params.B < Number.MAX_SAFE_INTEGER, `there is no epoch ${epoch}`);
    check(equal(epochRoot(params, epoch, chunks(vs, 96)), root), `the rounds of epoch ${epoch} are not its header's`);
    check(equal(hash("header", bytes), headers[i + 1].previous), `the header after epoch ${epoch} does not follow it`);
    // The pin's epoch says whose signatures count. With an earlier one, retired keys could seal any block.
    check(epoch + 1 === headers[i + 1].epoch, "the seal's headers are not of consecutive epochs");
    running = hash("pin", running, certificate);
  });
  check(equal(running, pin.certificates), "the certificates are not the pinned ones");
}
