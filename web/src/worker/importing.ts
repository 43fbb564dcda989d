// The import of an organiser's list. The page guesses nothing itself, so it reads every file as the command does.
import { List } from "../../../js/src/draw/index.js";
import { check, TallyglassError } from "../../../js/src/errors.js";
import {
  type Answers,
  type Entry,
  type Game,
  type Imported,
  importList,
  MAX_BYTES,
} from "../../../js/src/importer/index.js";

/** What the page shows of an import. While there is a doubt there is no `list`, and the rest is only supposed. */
export interface Reading extends Pick<
  Imported,
  "doubts" | "leftOut" | "columns" | "reading" | "description" | "seeds"
> {
  count: number;
  weight: number;
  /** The two ends, which is where a misreading shows. No entrant is in both. */
  first: Entry[];
  last: Entry[];
  /** Those of the first and the last row, which seeds may have moved. */
  ends: Entry[];
  list?: { file: Blob; root: string };
}

const [FIRST_SHOWN, LAST_SHOWN] = [5, 2];

/** The plain list that this worker has imported. */
export const plain: { file?: Uint8Array; list?: List } = {};

async function sourceOf(file: File) {
  check(file.size <= MAX_BYTES, `the file is larger than ${MAX_BYTES >> 20} MiB`);
  const buffer = await file.arrayBuffer().catch(() => {
    throw new TallyglassError("unknown", "the file was changed or moved after you chose it, so choose it again");
  });
  return { name: file.name, bytes: new Uint8Array(buffer) };
}

export async function readList(given: File | string, answers: Answers, game: Game): Promise<Reading> {
  const source = typeof given === "string" ? given : await sourceOf(given);
  const { file, layout, entrants, ...rest } = await importList(source, answers, game);
  Object.assign(plain, { file, list: file && new List(file, layout) });
  return {
    ...rest,
    count: entrants.length,
    weight: entrants.reduce((sum, { weight }) => sum + weight, 0),
    first: entrants.slice(0, FIRST_SHOWN),
    last: entrants.slice(Math.max(FIRST_SHOWN, entrants.length - LAST_SHOWN)),
    ends: [...entrants].sort((a, b) => a.row - b.row).filter((_, i) => i === 0 || i === entrants.length - 1),
    list: file && { file: new Blob([file as BlobPart]), root: plain.list!.root },
  };
}
