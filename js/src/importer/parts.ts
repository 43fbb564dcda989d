// The parts of a workbook that its sheets refer to.
import { gzipSync, unzipSync } from "fflate";
// @ts-expect-error The published types would bring in all of Node's.
import sax from "sax";
import { check, invalid, TallyglassError } from "../errors.js";
import { tidy } from "./cells.js";
import { BUILT_IN_DATE, type Style, styleOf } from "./formats.js";
import { BUILT_IN_MASK } from "./masks.js";
import { BOLD, DATE } from "./looks.js";
import { MAX_CELLS, TOO_MANY_CELLS } from "./table.js";

const MAX_PACKED = 32 << 20;
export const MAX_UNPACKED = 256 << 20;
/** These are far more than any writer needs. */
const [MAX_DEPTH, MAX_STYLES] = [100, 1 << 18];
export const UNSOUND = 'this is no sound .xlsx workbook; save it as one, or as "CSV UTF-8"';
export const TOO_MUCH = "the workbook is larger than 256 MiB once it is unpacked; save the list as CSV";

function soundly<T>(read: () => T): T {
  try {
    return read();
  } catch (error) {
    throw error instanceof TallyglassError ? error : invalid(UNSOUND);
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
  readonly styles: Style[] = [];
  /** Its dates count from that year. */
  from1904 = false;
  /** Its writer left the formulas to whoever opens it. */
  uncalculated = false;
  /** Of the sheets so far. */
  cells = 0;
  size = 0;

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
    this.#readTexts(byKind.get("sharedStrings") ?? "xl/sharedstrings.xml");
    this.#readStyles(byKind.get("styles") ?? "xl/styles.xml");
  }

  #readTexts(part: string): void {
    if (!this.has(part)) return;
    let text = "";
    this.walk(part, (e) => {
      if (e.isText) text += e.text;
      if (e.name !== "si") return;
      check(this.texts.push(tidy(unescaped(text))) <= MAX_CELLS, TOO_MANY_CELLS);
      text = "";
    });
  }

  #readStyles(part: string): void {
    if (!this.has(part)) return;
    const [fonts, formats] = [[] as number[], new Map<string, Style>()];
    let font = 0;
    this.walk(part, (e) => {
      const [path, format] = [`${e.parent} ${e.name}`, e.get("numFmtId")];
      if (path === "numFmts numFmt") formats.set(format, styleOf(e.get("formatCode")));
      else if (path === "font b" && (!e.get("val") || e.is("val"))) font = BOLD;
      else if (path === "fonts font") {
        fonts.push(font);
        font = 0;
      } else if (path === "cellXfs xf") {
        const style = formats.get(format) ?? {
          look: BUILT_IN_DATE.test(format) ? DATE : 0,
          masksNumber: BUILT_IN_MASK.test(format),
        };
        this.styles.push({ ...style, look: style.look | (itemAt(fonts, e.get("fontId")) ?? 0) });
      }
      check(this.styles.length + formats.size <= MAX_STYLES, UNSOUND);
    });
  }
}
