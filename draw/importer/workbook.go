package importer

import (
	"bytes"
	"fmt"
	"slices"
)

func isWorkbook(data []byte) bool { return bytes.HasPrefix(data, []byte("PK\x03\x04")) }

// readWorkbook gives no rows if the organiser has yet to choose the sheet.
func (r *reading) readWorkbook(data []byte) (chosen []row, err error) {
	b, err := openBook(data)
	if err != nil {
		return nil, err
	}
	b.isLenient = r.former
	var options []Option
	for _, t := range b.tabs {
		g, err := b.readGrid(t)
		rows := g.shown
		if r.former {
			rows = g.stored
		}
		if err != nil {
			return nil, err
		} else if len(rows) > 0 {
			r.sheets = append(r.sheets, t.name)
		}
		if len(rows) == 0 || (r.Sheet != "" && r.Sheet != t.name) {
			r.elsewhere = append(r.elsewhere, g.stored...)
			continue
		} else if chosen == nil {
			chosen, r.Reading.Sheet, r.grid = rows, t.name, g
		}
		label := fmt.Sprintf("%q, with %d rows", t.name, len(rows))
		if t.isHidden {
			label += whichIsHidden
		}
		options = append(options, Option{label, Answers{Sheet: t.name}})
	}
	if len(options) > 1 {
		r.ask("sheet", "the workbook has several sheets, and only one is read", nil, options...)
		return nil, nil
	} else if chosen == nil && r.Sheet != "" {
		return nil, fmt.Errorf("no sheet with any text is named %q", r.Sheet)
	}
	return chosen, nil
}

const (
	whichIsHidden = ", which the workbook hides"
	hasNoValue    = "a formula has no stored value, so open the workbook in a spreadsheet, recalculate it and save it"
)

// lacksValue puts a row in doubt if one of these cells cannot be read. Such a row cannot count.
func (r *reading) lacksValue(w row, columns []int) bool {
	return !r.former && slices.ContainsFunc(columns, func(i int) bool { return r.looks.has(w, i, unread) }) &&
		!r.admits(w, "formula", hasNoValue, "")
}

// applyFormats gives each name its code. A row counts as hidden if a format disguises its name or its tickets.
func (r *reading) applyFormats(rows []row, isName func(column int) bool, tickets int) {
	if len(r.codes)+len(r.looks)+len(r.units) == 0 {
		return
	}
	r.noteOddUnits(rows, tickets)
	disguises := masked
	if r.former {
		disguises |= date // which those rules read as its number
	}
	for at, w := range rows {
		cells := slices.Clone(w.cells)
		for i, cell := range w.cells {
			code := r.codes[[2]int{w.number, i}]
			isDisguised := r.looks.has(w, i, disguises) && (isName(i) || i == tickets)
			switch {
			case code == "":
			case i == tickets:
				isDisguised = isDisguised || !showsTickets(code, cell)
			case isName(i) && r.former:
				isDisguised = true
			case isName(i):
				cells[i], rows[at].cells = code, cells
			}
			if isDisguised {
				r.disguised[w.number] = true
			}
		}
	}
}

// noteOddUnits finds tickets that are shown in another unit than most. Any word may mean "thousand", but one that all
// rows share changes nobody's chances.
func (r *reading) noteOddUnits(rows []row, tickets int) {
	rows = filter(rows, func(w row) bool { return 0 <= tickets && tickets < len(w.cells) && w.cells[tickets] != "" })
	units := each(rows, func(w row) string { return r.units[[2]int{w.number, tickets}] })
	counts, usual := map[string]int{}, ""
	for _, unit := range units {
		counts[unit]++
		if counts[unit] > counts[usual] {
			usual = unit
		}
	}
	isUsual, alike := map[string]bool{}, 0
	for unit, n := range counts {
		if isOneUnit(unit, usual) {
			isUsual[unit], alike = true, alike+n
		}
	}
	for i, w := range rows {
		if 2*alike <= len(rows) || !isUsual[units[i]] {
			r.disguised[w.number] = true
		}
	}
}

// noteUnseen records what counts though a spreadsheet does not show it, and the other way round.
func (r *reading) noteUnseen(used []int) {
	if r.isHidden {
		r.Hidden = append(r.Hidden, "the whole sheet")
	}
	for _, i := range used {
		if r.hiddenColumns[i] {
			r.Hidden = append(r.Hidden, fmt.Sprint("column ", i+1))
		}
	}
	if len(r.hiddenRows)+len(r.disguised) == 0 && !r.former {
		return
	}
	isOut := map[int]bool{}
	for _, l := range r.LeftOut {
		isOut[l.Row] = l.Kind != "repeat" || r.Repeats != "add"
	}
	for _, w := range r.shown {
		if r.former && !hasRow(r.stored, w.number) {
			r.leave(w, "formula", "it has no stored value")
		} else if (r.hiddenRows[w.number] || r.disguised[w.number]) && !isOut[w.number] {
			r.Hidden = append(r.Hidden, fmt.Sprint("row ", w.number))
		}
	}
}
