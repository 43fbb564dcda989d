// Tells whether a cell's text stands out from its ground.
import { tidy } from "./cells.js";
import { MAX_FORMAT, STORED_NUMBER, styleOf } from "./formats.js";
import { DATE } from "./looks.js";
import { type Element, itemAt, wholeIn } from "./parts.js";

/** It is as a workbook names it. Where there is none, that of whatever lies below holds. */
type Colour = Readonly<Record<"rgb" | "theme" | "indexed" | "tint", string>>;

export function colourOf(e: Element): Colour | undefined {
  const [rgb, theme, indexed, tint] = ["rgb", "theme", "indexed", "tint"].map((name) => e.get(name).slice(0, 32));
  return rgb || theme || indexed || tint ? { rgb, theme, indexed, tint } : undefined;
}

/** That of a cell, or a coat over it: of a run of its text, or of a conditional format. */
export interface Paint {
  ink?: Colour;
  ground?: Colour;
  /** Whatever the colours, as a line through the text does. */
  hides?: boolean;
}

const LEAST_POINTS = 4;
/** Of 255. */
const LEAST_CONTRAST = 40;
/** It is far more colours than a name has, and bounds the work for each cell. */
const MAX_COATS = 8;

/** Reads a decimal number, and multiplies it by a unit. It gives 0 for what is none. */
export function measure(text: string, unit = 1): number {
  if (text.length > MAX_FORMAT || !STORED_NUMBER.test(text)) return 0;
  return Math.trunc(Math.max(-1e12, Math.min(1e12, Number(text) * unit)));
}

/** Gathers a paint from the elements of a font, a fill or a conditional format. */
export class Painter {
  #next: Paint & { back?: Colour; pattern?: string } = {};

  take(e: Element): void {
    const [p, isFont] = [this.#next, e.parent === "font" || e.parent === "rPr"];
    if (isFont && e.name === "color") p.ink = colourOf(e);
    else if (isFont && e.name === "strike") p.hides ||= e.isOn;
    else if (isFont && e.name === "sz") p.hides ||= measure(e.get("val")) < LEAST_POINTS;
    else if (e.name === "fgColor") p.ground = colourOf(e);
    else if (e.name === "bgColor") p.back = colourOf(e);
    else if (e.name === "color" && e.parent === "stop") [p.ground, p.pattern] = [colourOf(e), "solid"];
    else if (e.name === "patternFill") p.pattern = e.get("patternType");
    else if (e.name === "numFmt" && e.parent === "dxf") {
      const { masksNumber, masksText, around, unit, look, coats } = styleOf(e.get("formatCode"));
      p.hides ||= masksNumber || masksText || !!around || !!unit || look === DATE;
      p.ink = coats?.[0]?.ink ?? p.ink;
    }
  }

  /** Gives the paint, and begins the next. The fill of a conditional format is its back colour, and needs no pattern. */
  end(isConditional = false): Paint {
    const { ink, ground, back, hides = false, pattern: named } = this.#next;
    const pattern = named || (isConditional ? "solid" : "none");
    this.#next = {};
    if (pattern === "none") return { ink, hides };
    return { ink, ground: (isConditional && back) || ground, hides: hides || pattern !== "solid" };
  }

  /** Adds the paint of a run of text that has ended to those of the runs before it. */
  withRun(coats: Paint[] | undefined, text: string): Paint[] | undefined {
    const coat = this.end();
    const isSame = (other: Paint) => JSON.stringify(other) === JSON.stringify(coat);
    if (!(coat.ink || coat.ground || coat.hides) || !tidy(text) || coats?.some(isSame)) return coats;
    return coats?.length === MAX_COATS ? [{ hides: true }] : [...(coats ?? []), coat];
  }
}

const COLOUR_NAMES = "[black] [white] [red] [green] [blue] [yellow] [magenta] [cyan]".split(" ");
/** It has the colours from number 8 on. Those before it repeat its first eight. */
const USUAL_PALETTE = `000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF 800000 008000 000080 808000
  800080 008080 C0C0C0 808080 9999FF 993366 FFFFCC CCFFFF 660066 FF8080 0066CC CCCCFF 000080 FF00FF FFFF00 00FFFF
  800080 800000 008080 0000FF 00CCFF CCFFFF CCFFCC FFFF99 99CCFF FF99CC CC99FF FFCC99 3366FF 33CCCC 99CC00 FFCC00
  FF9900 FF6600 666699 969696 003366 339966 003300 333300 993300 993366 333399 333333`.split(/\s+/);
const THEME_NAMES = "lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink".split(" ");

/** The colours that the tokens of a number's format name. */
export function coatsIn(tokens: string[]): Paint[] {
  return tokens
    .map((token) => token.toLowerCase())
    .map((token) => Number(/^\[color ?(\d\d?)\]$/.exec(token)?.[1] ?? COLOUR_NAMES.indexOf(token) + 1))
    .filter((number) => number > 0)
    .slice(0, MAX_COATS)
    .map((number) => ({ ink: { rgb: "", theme: "", indexed: String(number + 7), tint: "" } }));
}

/** The colours that a workbook names by a number. */
export class Palette {
  /** If they are not the usual ones. */
  readonly indexed: string[] = [];
  readonly #theme: Record<string, string> = {};

  takeFromTheme(e: Element): void {
    if (THEME_NAMES.includes(e.parent)) this.#theme[e.parent] ||= e.get("lastClr") || e.get("val");
  }

  #digitsOf({ rgb, theme, indexed }: Colour): string {
    const [name, number] = [itemAt(THEME_NAMES, theme), wholeIn(indexed)];
    if (name) return this.#theme[name] || ({ lt1: "FFFFFF", dk1: "000000" }[name] ?? "");
    const usual = /^\d+$/.test(indexed) ? USUAL_PALETTE[Math.max(number % 8, number - 8)] : undefined;
    return itemAt(this.indexed, indexed) ?? usual ?? rgb;
  }

  /** A colour's red, green and blue. All three are the usual value if it names none. */
  #light(colour: Colour | undefined, usual: number): number[] {
    const pairs = colour && /^([\da-f]{2})([\da-f]{2})([\da-f]{2})$/i.exec(this.#digitsOf(colour).slice(-6));
    const tint = Math.max(-100, Math.min(100, measure(colour?.tint ?? "", 100)));
    return [1, 2, 3]
      .map((i) => (pairs ? parseInt(pairs[i], 16) : usual))
      .map((light) => Math.trunc((light * (100 - Math.abs(tint)) + 255 * Math.max(0, tint)) / 100));
  }

  /** Whether a cell's text cannot be made out under one of some coats. */
  conceals(cell: Paint, coats: readonly Paint[] = []): boolean {
    const hides = (coat: Paint) => {
      const [ink, ground] = [this.#light(coat.ink ?? cell.ink, 0), this.#light(coat.ground ?? cell.ground, 255)];
      // As the eye weighs them.
      const contrast = [30, 59, 11].reduce((sum, percent, i) => sum + percent * Math.abs(ink[i] - ground[i]), 0);
      return coat.hides || contrast < 100 * LEAST_CONTRAST;
    };
    return cell.hides || coats.some(hides);
  }
}
