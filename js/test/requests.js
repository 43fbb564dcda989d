// SPEC.md, section 12, steps 6 to 12: the checks of changes that members make. No reader needs them, so they are not
// in the package. They are here to show that the specification is enough to write them from.
import { applyChanges, readChanges } from "../dist/beacon/changes.js";
import { edKey, edVerify } from "../dist/beacon/curve.js";
import { committeeHash, faultsOf } from "../dist/beacon/genesis.js";
import { checkKeys, encodeSeat, isIncreasing, keysOf, withoutProofs } from "../dist/beacon/member.js";
import { readHandover } from "../dist/beacon/handover.js";
import { fromHex, hash } from "../dist/bytes.js";
import { check } from "../dist/errors.js";
import { atOnce } from "../dist/steps.js";

const signs = (key, message, signature) => edVerify(edKey(fromHex(key), "an operator key"), message, signature);
const nodeKeys = (seat) => keysOf(seat).slice(0, 6);
const sameNodeKeys = (a, b) => b !== undefined && String(nodeKeys(a)) === String(nodeKeys(b));

/** The ID that a renewal's seat last had with keys of an earlier term, or no bytes. */
function followedBy(seat, rosters, chain) {
  for (const { members } of rosters.toReversed()) {
    const before = members.find(({ name }) => name === seat.name);
    if (before === undefined) break;
    if (before.term < seat.term) return hash("member", chain, withoutProofs(before));
  }
  return new Uint8Array();
}

/** Checks the changes in the block at a height, and returns the hash of the committee that they make. */
export function checkAsMembersDo(chain, height, bytes) {
  const { params, newest, rosters, handovers } = chain.lineage;
  const old = rosters[newest.number];
  const { motion, renewals } = readChanges(bytes);
  const next = applyChanges(old, { motion, renewals });
  const member = (name) => old.members.find((seat) => seat.name === name);
  const term = Math.floor((height - 1) / old.blocks_per_term);
  const roundsPerBlock = old.cap * params.B;

  const [renewing, adding] = [renewals.map(({ seat }) => seat), motion?.add ?? []];
  const seats = [...renewing, ...adding];
  for (const request of [...renewals, ...(motion ? [motion] : [])])
    check(request.chain === chain.hash, "step 6: chain");
  for (const { level } of seats) check(level <= 3, "step 6: level");
  if (seats.length > 0) atOnce(checkKeys(seats, params.chain));

  for (const { seat, signature } of renewals) {
    const now = member(seat.name);
    const message = hash("renewal", params.chain, encodeSeat(seat), followedBy(seat, rosters, params.chain));
    check(signs(now.operator_key, message, signature), "step 7: signature");
    check(seat.term === term, "step 7: term");
    check(seat.term > now.term || (seat.term === now.term && seat.level > now.level), "step 7: version");
    check(String(keysOf(seat)) !== String(keysOf(now)), "step 7: no change");
  }

  if (motion) {
    const { lookahead_ms, timeout_ms } = motion.settings;
    const before = handovers.filter(({ full }) => readHandover(full).requests.motion).length;
    check(motion.number === before + 1, "step 8: number");
    check(motion.lastRound > (height - 1) * roundsPerBlock, "step 8: expired");
    check(motion.remove.length + adding.length + lookahead_ms + timeout_ms > 0, "step 8: no change");
    check(lookahead_ms === 0 || lookahead_ms > roundsPerBlock * old.period_ms, "step 8: lookahead");
    check(lookahead_ms < 128 * roundsPerBlock * old.period_ms, "step 8: a lookahead of half the window or more");
    for (const seat of adding) check(seat.term <= term, "step 8: term");

    const approving = motion.approvals.map(({ key }) => key);
    const countIn = (seats) => seats.filter((seat) => approving.includes(seat.operator_key)).length;
    check(isIncreasing(approving), "step 9: order");
    for (const { key, signature } of motion.approvals) {
      check(
        [...old.members, ...adding].some((seat) => seat.operator_key === key),
        "step 9: a stranger",
      );
      check(signs(key, hash("motion", motion.signed), signature), "step 9: signature");
    }
    check(countIn(old.members) >= newest.q && countIn(adding) === adding.length, "step 9: too few");
  }

  const used = new Set(rosters.flatMap(({ members }) => members.flatMap(keysOf)));
  for (const seat of seats) {
    const now = member(seat.name);
    const keepsOperator = renewing.includes(seat) && seat.operator_key === now.operator_key;
    for (const key of [
      ...(sameNodeKeys(seat, now) ? [] : nodeKeys(seat)),
      ...(keepsOperator ? [] : [seat.operator_key]),
    ]) {
      check(!used.has(key), "step 10");
      used.add(key);
    }
  }

  const n = next.members.length;
  const q = n - faultsOf(n);
  check(next.members.filter((seat) => sameNodeKeys(seat, member(seat.name))).length >= q, "step 11");
  const blockSize = old.cap * (338 * q + 48 * n * (old.form === "mixed" ? params.B : q));
  check(n <= newest.n || old.cap === 1 || blockSize <= 8 << 20, "step 12");

  const keys = next.members.map((seat) => fromHex(seat.certificate_key));
  return committeeHash(fromHex(newest.hash), height * old.cap, keys, hash("changes", bytes));
}
