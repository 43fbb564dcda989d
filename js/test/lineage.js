// What a server answers at /v1/lineage: SPEC.md, section 11.

export function brief(handover) {
  const bytes = Buffer.from(handover, "hex");
  let at = 296;
  for (const size of [1, 2, 98]) at += 2 + size * bytes.readUint16BE(at);
  return handover.slice(0, 2 * (at + 32));
}

export const lineageOf = (handovers, total = handovers.length) => JSON.stringify({ handovers, total });

/** An answer ends with the handover that brings it to `most` bytes. */
export function answerOfLineage(all, searchParams, most = 256 << 10) {
  const handovers = [];
  for (let [i, size] = [searchParams.get("from") - 1, 0]; i < all.length && size < most; i++) {
    handovers.push(searchParams.has("changes") ? all[i] : brief(all[i]));
    size += handovers.at(-1).length / 2;
  }
  return lineageOf(handovers, all.length);
}
