package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tallyglass.example/tallyglass/draw"
)

// A known title settles a question only while no other reading is as likely.
var (
	nameTitle = regexp.MustCompile(`^((full|user|customer|team|player)?names?|(entrant|participant|player|team)s?|` +
		`nom|nombre|nome|naam|teilnehmer|имя|氏名|名前|姓名)$`)
	partTitle    = regexp.MustCompile(`^((first|given|middle|last|family|sur|fore|vor|nach)name|prénom|apellidos?)$`)
	ticketsTitle = regexp.MustCompile(`^(weight|tickets|entries|chances|quantity)$`)
	seedTitle    = regexp.MustCompile(`^seed(s|ing)?$`)
	otherTitle   = regexp.MustCompile(`^(email(address)?|id|ticket)$`)
	counterTitle = regexp.MustCompile(`^(id|#|no|nr|row|)$`)
	justName     = regexp.MustCompile(`^name$`)
	justWeight   = regexp.MustCompile(`^weight$`)
	// These may as well say what each entrant is.
	roleTitle  = regexp.MustCompile(`^((entrant|participant|player|team|ticket|seed)s?|teilnehmer)$`)
	longNumber = regexp.MustCompile(`^(0\d{3}|\d{9})`)
)

func isTitle(cell string) bool {
	return slices.ContainsFunc([]*regexp.Regexp{nameTitle, partTitle, ticketsTitle, seedTitle, otherTitle},
		func(known *regexp.Regexp) bool { return known.MatchString(titleOf(cell)) })
}

const (
	nearTop    = 20   // how far down the titles may be
	sampled    = 1000 // how many rows the former rules look at
	maxColumns = 1000
)

// columns says what each column of a table is for.
type columns struct {
	header        row // its number is 0 if there is none
	titles        []string
	body          []row
	cells         [][]string // of each column, below the header and with text
	numeric       []bool
	hidden        map[int]bool
	unit          string // of the tickets
	areInName     bool   // and so the tickets have no column
	names         []int
	tickets, seed int   // or −1
	amounts       []int // the columns in which a row of sums would show
}

func (r row) hasData() bool {
	return slices.ContainsFunc(r.cells, isAddress) || slices.ContainsFunc(r.cells, isNumber)
}

func isColumn(answer string) bool     { return answer != "" && answer != None && answer != InName }
func isTitleGiven(column string) bool { return isColumn(column) && !isDigits(column) }

// mayBeRole reports whether a cell's word may describe its row, as in "Ann Lee, Player", and not its column. Such
// a word comes again in its column, or is a role that follows a cell that is shaped like those below it.
func mayBeRole(w row, column int, top []row) bool {
	word, before := titleOf(w.cell(column)), w.cell(column-1)
	isRole := roleTitle.MatchString(word)
	isRival := func(other row) bool {
		theirs := titleOf(other.cell(column))
		return (theirs == word || (isRole && roleTitle.MatchString(theirs))) && other.filled() > 1 &&
			titleOf(other.text()) != titleOf(w.text())
	}
	isAlike := func(other row) bool { return isOneWord(before) == isOneWord(other.cell(column-1)) }
	followsName := isRole && before != "" && !hasWord(before, isTitle) && !top[len(top)-1].hasData() &&
		most(filter(top, func(other row) bool { return other.number > w.number }), isAlike)
	return w.filled() > 1 && (followsName || slices.ContainsFunc(top, isRival))
}

func (r *reading) headerOf(rows []row, isTable bool) (row, error) {
	if r.Header != nil {
		if i := slices.IndexFunc(rows, func(w row) bool { return w.number == *r.Header }); i >= 0 {
			return rows[i], nil
		} else if *r.Header != 0 {
			return row{}, fmt.Errorf("row %d is empty, so it is not the header", *r.Header)
		}
		return row{}, nil
	}
	top := first(nearTop, rows)
	widest := slices.Max(each(top, row.filled))
	given := filter(append([]string{r.Tickets, r.Seed}, r.Names...), isTitleGiven)
	named := each(given, titleOf)
	isKnown := func(cell string) bool { return isTitle(cell) || (cell != "" && slices.Contains(named, titleOf(cell))) }
	score := func(w row) int {
		known := count(upTo(len(w.cells)), func(i int) bool {
			return isKnown(w.cells[i]) && (r.asksLess || slices.Contains(named, titleOf(w.cells[i])) || !mayBeRole(w, i, top))
		})
		if known == 0 || (known == 1 && w.hasData()) || w.filled() < min(2, top[len(top)-1].filled()) {
			return 0
		}
		return known*maxColumns + w.filled()
	}
	w := slices.MaxFunc(top, func(a, b row) int { return score(a) - score(b) })
	isOfTitle := func(cell string) bool { return !isKnown(cell) && occasion.MatchString(cell) }
	mayBeTitle := !r.former && count(w.cells, isKnown) == 1 && given == nil && slices.ContainsFunc(w.cells, isOfTitle)
	switch {
	case score(w) > 0 && !mayBeTitle:
		return w, nil
	case !isTable && widest == 1:
		return row{}, nil
	case score(w) == 0:
		w = top[slices.IndexFunc(top, func(w row) bool { return 2*w.filled() > widest })]
	}
	r.askHeader(w, filter(top, func(next row) bool { return next.number > w.number }))
	if w.hasData() && !slices.ContainsFunc(w.cells, isKnown) {
		return row{}, nil
	}
	return w, nil
}

func (r *reading) askHeader(w row, below []row) {
	options := []Option{{"it holds titles", Answers{Header: &w.number}}, {anEntrant, Answers{Header: new(0)}}}
	if len(below) > 1 && !below[0].hasData() && !r.former {
		label := fmt.Sprint("the titles are below it, in ", below[0])
		options = append(options, Option{label, Answers{Header: &below[0].number}})
	}
	r.ask("header", fmt.Sprintf("%v: it may hold the columns' titles, or an entrant", w), []int{w.number}, options...)
}

func (r *reading) columnsOf(rows []row, isTable bool) (*columns, error) {
	header, err := r.headerOf(rows, isTable)
	if err != nil {
		return nil, err
	}
	c := &columns{header: header, body: rows, hidden: r.hiddenColumns}
	if at := slices.IndexFunc(rows, func(w row) bool { return w.number == header.number }); at == 0 {
		c.body = rows[1:]
	} else if at > 0 {
		c.body = slices.Concat(rows[:at], rows[at+1:])
	}
	judged := c.body
	if r.former {
		judged = first(sampled, judged)
	}
	if err := c.gather(judged[count(judged, func(w row) bool { return w.number < header.number }):]); err != nil {
		return nil, err
	}
	var places []int
	tickets := cmp.Or(r.Tickets, None)
	if tickets == InName {
		tickets, c.areInName = None, true
	}
	for _, text := range append([]string{tickets, cmp.Or(r.Seed, None)}, r.Names...) {
		place, err := c.place(text)
		if err != nil {
			return nil, err
		}
		places = append(places, place)
	}
	c.tickets, c.seed, c.names = places[0], places[1], places[2:]
	if len(c.names) == 0 {
		c.names = r.chooseNames(c)
	}
	r.chooseSeed(c)
	r.chooseTickets(c)
	used := append(filter([]int{c.tickets, c.seed}, func(i int) bool { return i >= 0 }), c.names...)
	if (c.tickets >= 0 || c.areInName) && !r.weighs() {
		return nil, errors.New("only a draw of winners or a sample can have weights")
	} else if slices.Contains(used, -1) || len(setOf(used)) < len(used) {
		return nil, errors.New("a name needs a column, and no column can be used twice")
	}
	r.Reading.Header, r.Reading.Names = &header.number, each(c.names, answerFor)
	r.Reading.Tickets, r.Reading.Seed = answerFor(c.tickets), answerFor(c.seed)
	if c.areInName {
		r.Reading.Tickets = InName
	}
	return c, nil
}

// gather sorts the cells of some rows into their columns.
func (c *columns) gather(rows []row) error {
	width, sizes := len(c.header.cells), [maxColumns]int{}
	for _, w := range rows {
		width = max(width, len(w.cells))
		for i := range first(maxColumns, w.cells) {
			sizes[i]++
		}
	}
	if width > maxColumns {
		return errors.New("the table has more than 1,000 columns")
	}
	c.cells = each(sizes[:width], func(size int) []string { return make([]string, 0, size) })
	for _, w := range rows {
		for i, cell := range w.cells {
			if cell != "" {
				c.cells[i] = append(c.cells[i], cell)
			}
		}
	}
	c.titles = each(upTo(width), func(i int) string { return cmp.Or(c.header.cell(i), fmt.Sprint("column ", i+1)) })
	c.numeric = each(c.cells, func(cells []string) bool { return most(cells, isNumber) })
	return nil
}

func answerFor(column int) string {
	if column < 0 {
		return None
	}
	return strconv.Itoa(column + 1)
}

func (c *columns) place(text string) (int, error) {
	if text == None {
		return -1, nil
	} else if found := c.where(func(i int) bool { return answerFor(i) == text }); found != nil {
		return found[0], nil
	}
	found := c.where(func(i int) bool { return titleOf(c.titles[i]) == titleOf(text) })
	if len(found) != 1 {
		return 0, fmt.Errorf("%d columns have the title %q; choose among %.40q, or by number",
			len(found), text, first(20, c.titles))
	}
	return found[0], nil
}

func (c *columns) where(holds func(column int) bool) []int { return filter(upTo(len(c.titles)), holds) }

func (c *columns) titled(known *regexp.Regexp) []int {
	return c.where(func(i int) bool { return known.MatchString(titleOf(c.titles[i])) })
}

func (c *columns) isFree(i int) bool {
	return !slices.Contains(c.names, i) && i != c.tickets && i != c.seed
}
func (c *columns) isNumeric(i int) bool { return c.numeric[i] }

func (c *columns) label(i int) string {
	label := fmt.Sprintf("%.40q, such as %.40q", c.titles[i], row{cells: c.cells[i]}.cell(0))
	if c.hidden[i] {
		label += whichIsHidden
	}
	return label
}

func (c *columns) optionsFor(among []int, answer func(column string) Answers) []Option {
	return each(among, func(i int) Option { return Option{c.label(i), answer(answerFor(i))} })
}

func (r *reading) chooseSeed(c *columns) {
	known, free := filter(c.titled(seedTitle), c.isFree), filter(c.where(c.isNumeric), c.isFree)
	answer := func(column string) Answers { return Answers{Seed: column} }
	ask := func(text string, among []int) {
		r.ask("seed", text, nil, append(c.optionsFor(among, answer), Option{"no column does", answer(None)})...)
	}
	switch method, seeds := r.game.Method, r.game.Seeds; {
	case r.Seed != "" || (method != "" && method != draw.Bracket):
	case len(known) == 1 && (method == "" || seeds > 0):
		c.seed = known[0]
	case len(known) > 0 && seeds == 0:
		ask("a column holds seeds, but the draw has none; give it a number of seeds", nil)
	case seeds > 0 && len(free) > 0:
		ask("does a column hold the seeds? If none does, the first rows are seeded", free)
	}
}

func (c *columns) nameOf(w row) string {
	name := c.nameCells(w)
	if c.areInName {
		name, _ = cutTickets(name)
	}
	return name
}

func (c *columns) nameCells(w row) string {
	if len(c.names) == 1 {
		return w.cell(c.names[0])
	}
	return strings.Join(filter(each(c.names, w.cell), isFilled), " ")
}

func (c *columns) describe() string {
	from := func(places ...int) string {
		return strings.Join(each(places, func(i int) string { return strconv.Quote(row{cells: c.titles}.cell(i)) }), " + ")
	}
	text := "names from " + from(c.names...)
	if c.seed >= 0 {
		text += ", seeds from " + from(c.seed)
	}
	if c.tickets >= 0 {
		text += " and tickets from " + from(c.tickets)
	} else if c.areInName {
		text += " and tickets from the number beside each name"
	} else {
		text += " and one ticket a row"
	}
	if unused := c.where(c.isFree); unused != nil {
		text += "; the list leaves out " + from(unused...)
	}
	return text
}
