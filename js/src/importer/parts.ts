// The parts of a workbook that its sheets refer to.
import { gzipSync, unzipSync } from "fflate";
// @ts-expect-error The published types would bring in all of Node's.
import sax from "sax";
import { check, invalid, TallyglassError } from "../errors.js";
import { tidy } from "./cells.js";
import { BUILT_IN_DATE, type Style, styleOf } from "./formats.js";
import { BUILT_IN_MASK } from "./masks.js";
import { BOLD, DATE, ITALIC, LARGE } from "./looks.js";
import { measure, type Paint, Painter, Palette } from "./paints.js";
import { MAX_CELLS, TOO_MANY_CELLS } from "./table.js";

const MAX_PACKED = 32 << 20;
export const MAX_UNPACKED = 256 << 20;
/** These are far more than any writer needs. */
export const [MAX_DEPTH, MAX_STYLES] = [100, 1 << 18];
export const UNSOUND = 'this is no sound .xlsx workbook; save it as one, or as "CSV UTF-8"';
export const TOO_MUCH = "the workbook is larger than 256 MiB once it is unpacked; save the list as CSV";

function soundly<T>(read: () => T): T {
  try {
    return read();
  } catch (error) {
    throw error instanceof TallyglassError ? error : invalid(UNSOUND);
  }
}

/** Reads as much as it can of a part that no cell's text depends on. */
export function ifSound(read: () => void): void {
  try {
    read();
  } catch (error) {
    if (!(error instanceof TallyglassError)) throw error;
  }
}

const localName = (name: string) => name.slice(name.indexOf(":") + 1);

export class Element {
  /** What follows its last child. */
  text = "";

  constructor(
    readonly name: string,
    readonly parent: string,
    readonly attributes: Record<string, string>,
  ) {}

  get(name: string): string {
    for (const key in this.attributes)
      if (localName(key) === name && !key.startsWith("xmlns:")) return this.attributes[key];
    return "";
  }

  is(name: string): boolean {
    return ["1", "true"].includes(this.get(name));
  }

  get isOn(): boolean {
    return !this.get("val") || this.is("val");
  }

  /** This leaves out the hints at how a name is spoken. */
  get isText(): boolean {
    return this.name === "t" && this.parent !== "rPh";
  }
}

class Parts {
  /** Those that have yet to be read, by their names in lower case. */
  readonly #unread = new Map<string, Uint8Array>();
  readonly #sums = new Set<string>();

  constructor(bytes: Uint8Array) {
    check(bytes.length <= MAX_PACKED, "the workbook is larger than 32 MiB; save the list as CSV");
    let size = 0;
    const measure = ({ originalSize }: { originalSize: number }) => ((size += originalSize), false);
    soundly(() => unzipSync(bytes, { filter: measure }));
    check(size <= MAX_UNPACKED, TOO_MUCH);
    const parts = soundly(() => unzipSync(bytes, { filter: ({ name }) => /\.(xml|rels)$/i.test(name) }));
    for (const [name, part] of Object.entries(parts)) this.#unread.set(name.replaceAll("\\", "/").toLowerCase(), part);
    // The library looks at no checksum. Each entry of the archive's directory states one, as does the end of a gzip file.
    for (let at = bytes.indexOf(80); at >= 0; at = bytes.indexOf(80, at + 1))
      if (bytes[at + 1] === 75 && bytes[at + 2] === 1 && bytes[at + 3] === 2)
        this.#sums.add(bytes.subarray(at + 16, at + 20).join());
  }

  has(name: string): boolean {
    return this.#unread.has(name);
  }

  /** Visits each element of a part at its end. No part is read twice, which bounds the work. */
  walk(name: string, visit: (element: Element) => void): void {
    const part = this.#unread.get(name);
    this.#unread.delete(name);
    check(part && this.#sums.has(gzipSync(part, { level: 0 }).subarray(-8, -4).join()), UNSOUND);
    const [parser, open] = [sax.parser(true, { position: false, strictEntities: true }), [] as Element[]];
    let text = "";
    parser.onerror = () => check(false, UNSOUND);
    parser.onopentag = ({ name, attributes }: Pick<Element, "name" | "attributes">) => {
      text = "";
      check(open.push(new Element(localName(name), open.at(-1)?.name ?? "", attributes)) < MAX_DEPTH, UNSOUND);
    };
    parser.ontext = parser.oncdata = (more: string) => (text += more);
    parser.onclosetag = () => {
      const element = open.pop()!;
      [element.text, text] = [text, ""];
      visit(element);
    };
    soundly(() => parser.write(new TextDecoder("utf-8", { fatal: true }).decode(part).trimStart()).close());
  }

  relationsOf(name: string) {
    const folder = name.slice(0, name.lastIndexOf("/") + 1);
    const [byId, byKind] = [new Map<string, { kind: string; part: string }>(), new Map<string, string>()];
    this.walk(`${folder}_rels/${name.slice(folder.length)}.rels`, (e) => {
      const [target, kind, steps] = [e.get("Target").toLowerCase(), e.get("Type").split("/").at(-1)!, [] as string[]];
      for (const step of (target.startsWith("/") ? target : folder + target).split("/")) {
        if (step === "..") steps.pop();
        else if (step && step !== ".") steps.push(step);
      }
      byId.set(e.get("Id"), { kind, part: steps.join("/") });
      byKind.set(kind, steps.join("/"));
    });
    return { byId, byKind };
  }
}

/** Undoes the way in which a workbook writes the characters that XML cannot hold. */
export const unescaped = (text: string) =>
  text.includes("_x")
    ? text
        .replace(/_x([0-9A-Fa-f]{4})_/g, (_, unit) => String.fromCharCode(parseInt(unit, 16)))
        .replace(/\p{Cs}/gu, "\ufffd")
    : text;

export const itemAt = <T>(items: T[], place: string): T | undefined =>
  /^\s*\+?\d+\s*$/.test(place) ? items[Number(place)] : undefined;

export const wholeIn = (text: string) => (/^\d+$/.test(text) ? Number(text) : 0);

/** Reads a place such as B7. Both numbers count from 1, and are 0 if it is none. */
export function placeOf(name: string): [row: number, column: number] {
  const [, letters = "", digits = ""] = /^([A-Z]{1,3})(\d+)$/.exec(name) ?? [];
  return [wholeIn(digits), [...letters].reduce((sum, letter) => 26 * sum + letter.charCodeAt(0) - 64, 0)];
}

export interface Tab {
  readonly name: string;
  readonly part: string;
  readonly isHidden: boolean;
}

/** What a workbook's sheets share. */
export class Book extends Parts {
  readonly tabs: Tab[] = [];
  /** They are tidy. */
  readonly texts: string[] = [];
  /** The coats of some texts. */
  readonly runs = new Map<number, Paint[]>();
  readonly styles: Style[] = [];
  /** One for each style. */
  readonly paints: Paint[] = [];
  readonly conditional: Paint[] = [];
  readonly palette = new Palette();
  /** Its dates count from that year. */
  from1904 = false;
  /** Its writer left the formulas to whoever opens it. */
  uncalculated = false;
  /** Of the sheets so far. */
  cells = 0;
  size = 0;
  steps = 0;

  constructor(
    bytes: Uint8Array,
    /** A shared text that is missing is empty, as by the former rules. */
    readonly isLenient: boolean,
  ) {
    super(bytes);
    const main = (this.has("_rels/.rels") && this.relationsOf("").byKind.get("officeDocument")) || "xl/workbook.xml";
    const { byId, byKind } = this.relationsOf(main);
    this.walk(main, (e) => {
      const to = byId.get(e.get("id"));
      if (e.name === "workbookPr" && e.is("date1904")) this.from1904 = true;
      if (e.name === "calcPr") this.uncalculated = e.is("fullCalcOnLoad");
      if (e.name !== "sheet" || !e.get("id") || to?.kind === "chartsheet") return;
      this.tabs.push({
        name: e.get("name"),
        part: to?.part ?? "",
        isHidden: (e.get("state") || "visible") !== "visible",
      });
    });
    ifSound(() => this.walk(byKind.get("theme") ?? "xl/theme/theme1.xml", (e) => this.palette.takeFromTheme(e)));
    this.#readTexts(byKind.get("sharedStrings") ?? "xl/sharedstrings.xml");
    this.#readStyles(byKind.get("styles") ?? "xl/styles.xml");
  }

  #readTexts(part: string): void {
    if (!this.has(part)) return;
    let text = "";
    const run = new Painter();
    this.walk(part, (e) => {
      run.take(e);
      if (e.isText) {
        text += e.text;
        const coats = run.withRun(this.runs.get(this.texts.length), e.text);
        if (coats) this.runs.set(this.texts.length, coats);
      }
      if (e.name !== "si") return;
      check(this.texts.push(tidy(unescaped(text))) <= MAX_CELLS, TOO_MANY_CELLS);
      text = "";
    });
  }

  #readStyles(part: string): void {
    if (!this.has(part)) return;
    const [fonts, formats] = [[] as number[], new Map<string, Style>()];
    const [inks, grounds, next] = [[] as Paint[], [] as Paint[], new Painter()];
    let [font, usualSize] = [0, 0];
    this.walk(part, (e) => {
      next.take(e);
      const [path, format] = [`${e.parent} ${e.name}`, e.get("numFmtId")];
      if (path === "numFmts numFmt") formats.set(format, styleOf(e.get("formatCode")));
      else if (path === "font b" && e.isOn) font |= BOLD;
      else if (path === "font i" && e.isOn) font |= ITALIC;
      else if (path === "font sz" && fonts.length === 0) usualSize = measure(e.get("val"), 10);
      else if (path === "font sz" && usualSize > 0 && 4 * measure(e.get("val"), 10) >= 5 * usualSize) font |= LARGE;
      else if (path === "fills fill") grounds.push(next.end());
      else if (path === "dxfs dxf") this.conditional.push(next.end(true));
      else if (path === "indexedColors rgbColor") this.palette.indexed.push(e.get("rgb"));
      else if (path === "fonts font") {
        inks.push(next.end());
        fonts.push(font);
        font = 0;
      } else if (path === "cellXfs xf") {
        const style = formats.get(format) ?? {
          look: BUILT_IN_DATE.test(format) ? DATE : 0,
          masksNumber: BUILT_IN_MASK.test(format),
        };
        this.styles.push({ ...style, look: style.look | (itemAt(fonts, e.get("fontId")) ?? 0) });
        const [ink, fill] = [itemAt(inks, e.get("fontId") || "0"), itemAt(grounds, e.get("fillId"))];
        this.paints.push({ ink: ink?.ink, ground: fill?.ground, hides: ink?.hides || fill?.hides });
      }
      const counts = [inks, grounds, this.conditional, this.palette.indexed].map(({ length }) => length);
      check(Math.max(this.styles.length + formats.size, ...counts) <= MAX_STYLES, UNSOUND);
    });
    // The palette comes last.
    for (const [i, paint] of this.paints.entries())
      paint.hides = this.palette.conceals(paint, [{}, ...(this.styles[i].coats ?? [])]);
  }
}
