// Comparing a folder's batches with their stamps and postmarks, with nothing sent or written.
import type { CallOptions, Client } from "../client/client.js";
import { within } from "../errors.js";
import { claimsIn, type Folder, isMissing, isNotOurFolder, NoDraws, waitingIn } from "./folder.js";
import { NOT_OURS, registeredIn } from "./held.js";
import { checkExists } from "./original.js";
import { idOf } from "./parts.js";
import { Slips } from "./slip.js";
import { OtherSheet, readSheet, slipsIn } from "./slip-files.js";

/** What a folder is good for. */
export interface Report {
  /** How many batches have all the draws that their stamps or postmarks hold, and how many draws those are. */
  whole: number;
  tickets: number;
  /** How many are not registered yet. The original may have sold more of these. */
  waiting: number;
  /** A line for each other batch, which names its file. */
  faults: string[];
}

export async function checkFolder(client: Client, folder: Folder, options: CallOptions): Promise<Report> {
  await checkExists(folder.dir);
  const [waiting, report] = [await waitingIn(folder.dir), { whole: 0, tickets: 0, waiting: 0, faults: [] as string[] }];
  const check = async (claim: string) => {
    const stamp = await client.stamp(idOf({ claim }), options); // first, or a batch that is selling could seem short
    const read = await folder.copiesOf(claim, waiting.get(claim)).catch((error: Error) => error);
    if (isNotOurFolder(read)) throw read;
    if (read instanceof NoDraws && !stamp.claim) return;
    if (read instanceof Error) return report.faults.push(read.message);
    if (read.copies.length === 0) return report.faults.push(`${folder.path("done", claim)}: ${NOT_OURS}`);
    if (!stamp.final) return report.waiting++;
    if (!stamp.claim) return report.faults.push(`${read.copies[0].path}: it was not registered in time`);
    const whole = registeredIn(read.copies, stamp.claim);
    if (whole instanceof Error) return report.faults.push(whole.message);
    [report.whole, report.tickets] = [report.whole + 1, report.tickets + whole.draws.size];
  };
  const claims = await claimsIn(folder.dir);
  while (claims.length > 0) await Promise.all(claims.splice(-8).map(check));
  const [names, slips] = [await slipsIn(folder.dir), new Slips(client.chain)];
  if (names.length > 0) await client.committees(options); // or a retired committee's postmark would pass
  for (const { file, isSold } of names) {
    options.signal?.throwIfAborted();
    try {
      const sheet = await readSheet(folder, client.chain, file);
      if (!isSold) continue;
      within(file, () => slips.answer({ code: sheet.ticket(0).ticket, ticket: sheet.ticket(0) }));
      [report.whole, report.tickets] = [report.whole + 1, report.tickets + sheet.size];
    } catch (error) {
      if (error instanceof OtherSheet) throw error;
      if (isSold || !isMissing(error)) report.faults.push((error as Error).message); // or it has been sold meanwhile
    }
  }
  report.faults.sort();
  return report;
}
