// Finds the cells that a conditional format or a picture may hide. It works out no condition.
import { type Looks, MASKED } from "./looks.js";
import { colourOf, measure, type Paint, Painter } from "./paints.js";
import { type Book, type Element, ifSound, itemAt, MAX_STYLES, placeOf, wholeIn } from "./parts.js";
import { MAX_CELLS, MAX_COLUMNS } from "./table.js";

/** These are in the unit of a drawing, of which a point has 12,700. */
const [PER_POINT, PER_LETTER, USUAL_HEIGHT, USUAL_WIDTH] = [12_700, 66_675, 190_500, 609_600];
/** It bounds the rows and cells that are visited in one workbook. Beyond that, every cell counts as hidden. */
const MAX_STEPS = 4 * MAX_CELLS;
const STEPS_PER_COAT = 20;

/** It has the rows from 1, and the columns from 0, with both ends. */
type Area = readonly [top: number, bottom: number, left: number, right: number];
/** A row or a column from 0, and a distance from its start. */
type Spot = readonly [index: number, offset: number];
type Corner = Record<"row" | "rowOff" | "col" | "colOff", number>;

/** Reads a range such as B2:C7, and takes what is none for the whole sheet. */
function areaOf(name: string): Area {
  const [from, ...to] = name.replaceAll("$", "").split(":");
  const [[top, left], [bottom, right]] = [placeOf(from), placeOf(to.join(":") || from)];
  if (Math.min(top, left, bottom, right) === 0) return [1, Infinity, 0, Infinity];
  return [Math.min(top, bottom), Math.max(top, bottom), Math.min(left, right) - 1, Math.max(left, right) - 1];
}

/** The sizes of the rows or of the columns, from 0. */
class Axis {
  readonly sizes = new Map<number, number>();
  /** Of those that have text, or lie before one that has. */
  count = 0;

  constructor(
    public usual: number,
    readonly attribute: string,
    readonly unit: number,
  ) {}

  note(index: number, e: Element): void {
    const own = e.get(this.attribute);
    if (e.is("hidden")) this.sizes.set(index, 0);
    else if (own && measure(own, this.unit) !== this.usual) this.sizes.set(index, measure(own, this.unit));
  }
}

/** Gathers what lies over a sheet's cells. */
export class Covers {
  readonly painter = new Painter();
  readonly heights = new Axis(USUAL_HEIGHT, "ht", PER_POINT);
  readonly #widths = new Axis(USUAL_WIDTH, "width", PER_LETTER);
  /** By the row from 1, and the column. An empty cell has none. */
  readonly #painted = new Map<number, (Paint | undefined)[]>();
  /** Of the conditional format that is being read. */
  #coats: Paint[] = [];
  #ranges = "";
  #drawing = "";

  constructor(
    readonly book: Book,
    readonly looks: Looks,
  ) {}

  take(e: Element): void {
    if (e.name === "sheetFormatPr") {
      this.heights.usual = measure(e.get("defaultRowHeight"), PER_POINT) || USUAL_HEIGHT;
      this.#widths.usual = measure(e.get("defaultColWidth"), PER_LETTER) || USUAL_WIDTH;
    } else if (e.name === "col") {
      const last = Math.min(MAX_COLUMNS, wholeIn(e.get("max")));
      for (let i = wholeIn(e.get("min")); i <= last && this.#step(); i++) this.#widths.note(i - 1, e);
    } else if (e.name === "dxf") this.#addCoat(this.painter.end(true));
    else if (e.name === "cfRule") this.#addCoat(itemAt(this.book.conditional, e.get("dxfId")));
    else if (e.name === "color" && e.parent === "colorScale") this.#addCoat({ ground: colourOf(e) });
    else if (e.parent === "cfRule" && e.get("showValue")) this.#addCoat({ hides: !e.is("showValue") });
    else if (e.name === "sqref" && e.parent === "conditionalFormatting") this.#ranges = e.text;
    else if (e.name === "conditionalFormatting") {
      for (const [name] of (e.get("sqref") || this.#ranges).matchAll(/\S+/g)) this.#cover(areaOf(name), this.#coats);
      [this.#coats, this.#ranges] = [[], ""];
    } else if (e.name === "drawing") this.#drawing = e.get("id");
    else this.painter.take(e);
  }

  #addCoat(coat?: Paint): void {
    if (coat) this.#coats.push(coat);
    if (this.#coats.length > MAX_STYLES) this.#coats = [{ hides: true }];
  }

  addRow(number: number, paints: (Paint | undefined)[]): void {
    this.#painted.set(number, paints);
    [this.heights.count, this.#widths.count] = [number, Math.max(this.#widths.count, paints.length)];
  }

  #step(): boolean {
    return ++this.book.steps <= MAX_STEPS;
  }

  #cover([top, bottom, left, right]: Area, coats: Paint[]): void {
    const isHidden = new Map<Paint | undefined, boolean>([[undefined, false]]);
    for (let number = top; number <= Math.min(bottom, this.heights.count) && this.#step(); number++) {
      const paints = this.#painted.get(number) ?? [];
      for (let i = left; i <= Math.min(right, paints.length - 1) && this.#step(); i++) {
        if (!isHidden.has(paints[i])) {
          isHidden.set(paints[i], this.book.palette.conceals(paints[i]!, coats));
          this.book.steps += STEPS_PER_COAT * coats.length;
        }
        if (isHidden.get(paints[i])) this.looks.add(number, i, MASKED);
      }
    }
  }

  /** The row or the column that a spot lies in, with its size. */
  #reach({ sizes, usual, count }: Axis, [index, offset]: Spot) {
    for (; ; index++) {
      const size = sizes.get(index) ?? usual;
      if (offset < size || index >= count || !this.#step()) return { index, offset, size };
      offset -= size;
    }
  }

  /** The columns that a picture touches, and the rows whose middle it covers. */
  #under(from: Corner, to: Corner): Area {
    const rowsAbove = ({ row, rowOff }: Corner) => {
      const { index, offset, size } = this.#reach(this.heights, [row, rowOff]);
      return 2 * offset > size ? index + 1 : index;
    };
    const [left, right] = [from, to].map(({ col, colOff }) => this.#reach(this.#widths, [col, colOff]));
    return [rowsAbove(from) + 1, rowsAbove(to), left.index, right.offset > 0 ? right.index : right.index - 1];
  }

  #coverWithPictures(sheet: string): void {
    const at: Corner = { row: 0, rowOff: 0, col: 0, colOff: 0 };
    let [from, to] = [{ ...at }, { ...at }];
    this.book.walk(this.book.relationsOf(sheet).byId.get(this.#drawing)?.part ?? "", (e) => {
      const isOfAnchor = e.parent.endsWith("Anchor");
      if (e.name === "row" || e.name === "col") at[e.name] = wholeIn(e.text.trim());
      else if (e.name === "rowOff" || e.name === "colOff") at[e.name] = measure(e.text.trim());
      else if (isOfAnchor && e.name === "from") from = { ...at };
      else if (isOfAnchor && e.name === "to") to = { ...at };
      else if (isOfAnchor && e.name === "pos")
        from = { row: 0, rowOff: measure(e.get("y")), col: 0, colOff: measure(e.get("x")) };
      else if (isOfAnchor && e.name === "ext")
        to = { ...from, rowOff: from.rowOff + measure(e.get("cy")), colOff: from.colOff + measure(e.get("cx")) };
      else if (e.name.endsWith("Anchor")) this.#cover(this.#under(from, to), [{ hides: true }]);
    });
  }

  /** It is for the end of a sheet, and passes over a drawing that cannot be read, which no spreadsheet shows either. */
  finish(sheet: string): void {
    if (this.#drawing) ifSound(() => this.#coverWithPictures(sheet));
    if (this.book.steps <= MAX_STEPS) return;
    for (const [number, paints] of this.#painted)
      paints.forEach((cell, i) => cell && this.looks.add(number, i, MASKED));
  }
}
