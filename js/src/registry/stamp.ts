// The proof of what the chain holds for a draw ID. REGISTRY.md has the formats.
import { HEADER_SIZE, readHeader } from "../beacon/header.js";
import type { Lineage } from "../beacon/lineage.js";
import { Reader } from "../beacon/reader.js";
import { chunks, equal, fromHex, hash, toHex } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { type Claim, CLAIM_SIZE, readClaim } from "./claim.js";
import { earliestRound, firstHeight, ID_SIZE, idBytes, idText, WINDOW } from "./id.js";

/** What a verified stamp proves. */
export interface Stamp {
  readonly id: string;
  /** The stamp itself, in hexadecimal. */
  readonly bytes: string;
  /** The last block that it covers, and that block's last round. A claim in a later block is drawn after that round. */
  readonly height: number;
  readonly through: number;
  /** The first claim for the ID, which is the only one that counts, and the round of its draw. */
  readonly claim?: Claim;
  readonly round?: number;
  /** Whether this is the last word: the ID has a claim, or no block of its window has one. */
  readonly final: boolean;
  /** @internal The lineage must reach this epoch. */
  readonly epoch: number;
}

const MAX_DEPTH = 7;
const MAX_STEP = 2 + 2 * ID_SIZE + 32 + 32 * MAX_DEPTH;
export const MAX_STAMP = 2 * HEADER_SIZE + 256 + 32 + WINDOW * MAX_STEP + CLAIM_SIZE;

/** One block's leaf: a claim, and the ID of the next one. IDs are in hexadecimal, which sorts as their bytes do. */
interface Leaf {
  id: string;
  next: string;
  claimHash: string;
}

/** Reads the step for one block, and gives the root that it leads to. An empty block has no leaf. */
function readStep(reader: Reader): { root: Uint8Array; leaf?: Leaf } {
  const depth = reader.u8() - 1;
  if (depth < 0) return { root: new Uint8Array(32) };
  const index = reader.u8();
  if (depth > MAX_DEPTH || index >= 2 ** depth) throw malformed("a stamp has a step that fits no block");
  const [id, next, claimHash] = [ID_SIZE, ID_SIZE, 32].map((size) => reader.hex(size));
  const root = chunks(reader.bytes(32 * depth), 32).reduce(
    (x, other, k) => hash("node", ...((index >> k) & 1 ? [other, x] : [x, other])),
    hash("claim-leaf", fromHex(id + next + claimHash)),
  );
  return { root, leaf: { id, next, claimHash } };
}

/** Whether a leaf shows that its block lacks an ID. The last leaf names the first ID, so the IDs lie on a circle. */
const excludes = ({ id, next }: Leaf, wanted: string) =>
  id < next ? id < wanted && wanted < next : id < wanted || wanted < next;

/** Reads the steps through some blocks, and gives what the last one's header must hold, and the claim if it is there. */
function readSearch(reader: Reader, blocks: number, wanted: string) {
  let claims = reader.bytes(32);
  const leaves: (Leaf | undefined)[] = [];
  while (leaves.length < blocks) {
    const { root, leaf } = readStep(reader);
    claims = hash("claims", claims, root);
    leaves.push(leaf);
  }
  const found = leaves.at(-1)?.id === wanted ? { ...leaves.pop()!, bytes: reader.bytes(CLAIM_SIZE) } : undefined;
  return { claims, found, absentBefore: leaves.every((leaf) => !leaf || excludes(leaf, wanted)) };
}

export function checkStamp(lineage: Lineage, text: string, bytes: Uint8Array): Stamp {
  const { params } = lineage;
  const id = idBytes(text);
  const reader = new Reader(bytes, "the stamp");
  const [last, after] = [readHeader(reader.bytes(HEADER_SIZE)), readHeader(reader.bytes(HEADER_SIZE))];
  const certificate = reader.bytes(reader.u8());
  const height = (last.epoch + 1) / params.genesis.cap;
  check(Number.isSafeInteger(height), "the stamp's first header does not end a block");
  const blocks = height - firstHeight(params, id) + 1;
  check(blocks <= WINDOW, "the stamp goes on beyond the window of this ID");
  const search = blocks > 0 ? readSearch(reader, blocks, toHex(id)) : undefined;
  if (reader.left > 0) throw malformed("the stamp has bytes left over, or is for another ID");

  check(!search || equal(search.claims, last.claims), "the stamp's steps do not lead to its header");
  check(!search || search.absentBefore, "the stamp passes a block that may hold this ID");
  const claim = search?.found && readClaim(params.chain, search.found.bytes);
  check(claim?.hash === search?.found?.claimHash, "the stamp's claim is not the one in the block");
  check(!claim || claim.id === idText(id), "the stamp's claim is of another ID");
  // A certificate of the block itself would not do. After a careless resume there could be two such blocks, with the
  // same values and other claims, but members build on only one of them.
  check(equal(after.previous, hash("header", last.bytes)), "the stamp's second header does not follow its first");
  // Its epoch says whose signatures count. With an earlier one, retired keys could stamp any block.
  check(Math.floor(after.epoch / params.genesis.cap) === height, "the stamp's second header is not of the next block");
  lineage.accept(after, certificate);

  const through = height * params.roundsPerBlock;
  const round = claim && Math.max(earliestRound(params, id) + claim.wait, through - params.roundsPerBlock + 1);
  const facts = { id: idText(id), bytes: toHex(bytes), height, through, epoch: after.epoch };
  return Object.freeze({ ...facts, ...(claim && { claim, round }), final: !!claim || blocks === WINDOW });
}
