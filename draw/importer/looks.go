package importer

import "regexp"

// A look is a set of these.
type look uint8

const (
	bold look = 1 << iota
	merged
	computed // from other cells
	date
	masked // its format does not show its value
	unread // a formula with no stored value
	italic
	large // in letters a quarter larger than the workbook's first font
)

// looks are by a cell's row from 1, and its column from 0.
type looks map[[2]int]look

// setOff finds the rows whose cell in one of these columns looks as fewer than half do.
func (l looks) setOff(rows []row, columns []int, isFormer bool) (found []row) {
	if len(l) == 0 {
		return nil
	}
	marks := []look{bold, merged, computed, date}
	if !isFormer {
		marks = append(marks, italic, large)
	}
	for _, column := range columns {
		marked := filter(rows, func(w row) bool { return l[[2]int{w.number, column}] != 0 })
		for _, mark := range marks {
			if few := filter(marked, func(w row) bool { return l.has(w, column, mark) }); 2*len(few) < len(rows) {
				found = append(found, few...)
			}
		}
	}
	return found
}

func (l looks) has(w row, column int, mark look) bool { return l[[2]int{w.number, column}]&mark != 0 }

var reference = regexp.MustCompile(`^$|[A-Z]\$?\d|:`) // a formula that is shared with another cell is empty
