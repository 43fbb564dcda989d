// The draw behind an ID: what the chain holds for it at once, and its result when its round has come. The ID decides
// the result. A link or a file can only add the title and the names, or be refused.
import { concat, toHex } from "../../../js/src/bytes.js";
import * as draw from "../../../js/src/draw/index.js";
import { resultOf } from "../../../js/src/draw/methods.js";
import { claimBytes, drawsNumbers } from "../../../js/src/draw/plan.js";
import { proofOf } from "../../../js/src/draw/receipt.js";
import { check, unknown } from "../../../js/src/errors.js";
import { type Chain, Client, type Round, type Stamp, type Waiting } from "../../../js/src/index.js";
import { parse, unparse } from "../../../js/src/json.js";
import { drawUnnamed, entryAt, keepResult, kindOf, readDocument, repeat, type Report, type Step } from "./draws.js";
import { takeList, verified } from "./draws.js";
import { json, type Link, readLink, writeShortLink } from "./link.js";
import { failureOf, type Known, restore, tell, waiting } from "./rounds.js";

/** What came with the ID. */
interface Given {
  link: Link;
  /** The list, or its file of proofs. */
  list?: Uint8Array;
  receipt?: Uint8Array;
}

/** What the reader put in the page's two boxes. Either may hold any kind of file. */
type Files = { receipt?: File; list?: File };

/** Puts the plan in the report, if the link or a file has it. A reader's files are used in place of the link's. */
async function readGiven(report: Report, chain: Chain, fragment: string, files: Files): Promise<Given> {
  const link = await readLink(fragment);
  const given: Given = { link, list: link.file };
  const documents: Partial<Report>[] = link.plan ? [readDocument("plan", link.plan, chain)] : [];
  report.link = { private: link.private, hasFile: !!link.file };
  const taken = new Set<"list" | "receipt">();
  const take = (role: "list" | "receipt", bytes: Uint8Array) => {
    // Only one would be checked, and the verdict would seem to speak for both.
    if (taken.has(role)) throw unknown(`both files are ${role}s, and only one can be checked at a time`);
    taken.add(role);
    given[role] = bytes;
  };
  for (const file of [files.receipt, files.list].filter((file) => file !== undefined)) {
    const bytes = new Uint8Array(await file.arrayBuffer());
    const meantAsReceipt = file === files.receipt && /\.json$/i.test(file.name);
    const kind = kindOf(bytes) ?? (meantAsReceipt ? "receipt" : undefined); // which is then a damaged one
    if (kind === undefined || kind === "proofs") take("list", bytes);
    if (kind === "receipt") take("receipt", bytes);
    if (kind) documents.push(readDocument(kind, bytes, chain));
  }
  const { plan, entrant, extra }: Partial<Report> = Object.assign({}, ...documents);
  if (!plan) return given;
  // Only one plan is compared with the stamp, so a proof of entry to any other would pass beside it.
  const agree = documents.every((other) => draw.planHash(other.plan!) === draw.planHash(plan));
  check(agree, "the link and the files are not all of one plan");
  check(plan.registration && draw.drawId(plan) === report.id, "its plan is for another draw than this ID");
  Object.assign(report, { plan, rules: plan, entrant, extra });
  return given;
}

/**
 * A page can reach only the mirror that served it, which may drop a claim. So whoever opens the whole link sends the
 * claim too, through their own mirror, for as long as the ID has none.
 */
async function finalStamp(client: Client, report: Report, { signature }: Link): Promise<Stamp> {
  function onWait({ stamp, failure }: Waiting) {
    if (stamp) tell({ report: { ...report, answer: draw.answerOf(client.chain, stamp) } });
    if (failure && !stamp) tell({ failure: failureOf(failure.error) });
  }
  const ask = () => client.finalStamp(report.id!, { onWait });
  if (!report.plan || !signature) return ask();
  return client.register(toHex(concat(claimBytes(report.plan), signature)), { onWait }).catch(ask);
}

/** The receipt that was given or is implied, if there is enough for one. It is still to be checked. */
function receiptFor({ plan, hash, listMatches, hidden, answer }: Report, given: Given, chain: Chain, round: Round) {
  if (!plan || !(listMatches || drawsNumbers(plan))) return undefined;
  if (given.receipt) return given.receipt;
  const { stamp } = answer!;
  if (!given.link.result) return hidden ? undefined : json(draw.run(chain, plan, round, verified.list, { stamp }));
  const result = JSON.parse(unparse(parse(given.link.result)));
  return json({ plan_hash: hash, plan, result, ...proofOf(chain, round, stamp) });
}

/** As much of a result as the claim alone gives: numbers, or places on a list that has no weights. */
function drawWithoutList(report: Report, { numbers, positions, more }: draw.Outcome): void {
  const { rules, hash, randomness } = report;
  if (numbers) return keepResult(report, rules!.drums ? { drums: numbers } : { integers: numbers[0] });
  if (!positions) return;
  const [entries, { method, count, entrants }] = [positions.map(entryAt), rules!];
  const alternates = entries.slice(count);
  report.unnamed = true;
  if (method === "winners")
    keepResult(report, { winners: entries.slice(0, count), ...(alternates[0] && { alternates }) });
  else if (method !== "bracket") keepResult(report, { [method === "sample" ? "sample" : "order"]: entries });
  else if (!more && entrants!.count <= 1 << 16) {
    keepResult(report, resultOf(rules!, hash!, randomness!, { ...entrants!, nameAt: entryAt, weightAt: () => 1 }));
  }
}

async function finish(report: Report, given: Given, chain: Chain, round: Round): Promise<void> {
  const answer = draw.answerOf(chain, report.answer!.stamp, round) as draw.Answer & { status: "drawn" };
  Object.assign(report, { answer, randomness: round.randomness });
  if (given.receipt) {
    // A retired committee's keys can sign a sound receipt with another value, or with a stamp for another round.
    const own = readDocument("receipt", given.receipt, chain);
    check(
      own.round === round.round && own.randomness === round.randomness,
      "its round is not the one that this ID has",
    );
  }
  const receipt = receiptFor(report, given, chain, round);
  if (receipt) {
    repeat(report, receipt, chain);
    report.link!.receipt = new Blob([receipt as BlobPart]);
    if (!given.link.private || !verified.list) return;
    report.link!.named = await writeShortLink({ ...given.link, result: json(verified.result) });
  } else if (verified.proofs) drawUnnamed(report);
  else if (verified.list) keepResult(report, resultOf(answer.rules, answer.plan, round.randomness, verified.list));
  else drawWithoutList(report, answer.outcome);
}

/** Follows a draw to its end, for as long as that takes. It tells the page of each answer and failure meanwhile. */
export async function followDraw(url: string, known: Known, id: string, fragment: string, files: Files) {
  const chain = restore(known);
  const client = new Client(chain, [url], { ...waiting, committee: known.committee });
  const report: Report = { kind: "id", id, link: { private: false, hasFile: false } };
  let step: Step = "document";
  try {
    const given = await readGiven(report, chain, fragment, files);
    const answer = (report.answer = draw.answerOf(chain, await finalStamp(client, report, given.link)));
    if (answer.status !== "registered") return report;
    Object.assign(report, { rules: answer.rules, hash: answer.plan, round: answer.round, due: +answer.due });

    step = "list";
    const sameList = !report.plan || draw.planHash(report.plan) === answer.plan;
    check(sameList, "its plan has other entrants than the one that was registered for this ID");
    if (given.list) {
      takeList(report, given.list);
      report.link!.file = new Blob([given.list as BlobPart]);
    }

    step = "result";
    // The round is asked for at once, since this computer's clock may be slow.
    const published = await client.get(answer.round).catch(() => tell({ report }));
    const round = published ?? (await client.wait(answer.round));
    await finish(report, given, chain, round);
  } catch (error) {
    report.failed = { step, ...failureOf(error) };
  }
  return report;
}

/** For an organiser who has the list, and has lost its file of proofs. */
export const proofsAgain = (plan: draw.Plan) => new Blob([json(draw.hideList(plan, verified.list!)) as BlobPart]);
