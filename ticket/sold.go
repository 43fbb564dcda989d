package ticket

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
)

// A source names the file of some sales. It has either field.
type source struct {
	batch beacon.DrawID
	slip  string
}

// sales are those of one file.
type sales interface {
	Len() int
	Order(position int) string
	Ticket(position int) *draw.Ticket
}

// begun returns about when a file's first ticket was sold.
func (s source) begun(chain *beacon.Chain) time.Time {
	if name, ok := parseSlipName(s.slip); ok {
		return name.closes
	}
	return s.batch.Closes().Add(-chain.Lookahead())
}

// slack is by how much that may be out, or a batch's last sale later.
func slack(chain *beacon.Chain) time.Duration {
	return 2*time.Minute + 4*longestOpen*time.Duration(chain.RoundsPerBlock())*chain.Period()
}

// sources returns the files that may have sales from a time on: the registered batches, and then the slips.
func (f *folder) sources(chain *beacon.Chain, since time.Time) (all []source, _ error) {
	ids, _, err := f.allBatches()
	for _, id := range ids {
		if s := (source{batch: id}); !s.begun(chain).Before(since.Add(-slack(chain))) {
			all = append(all, s)
		}
	}
	names, unlisted := f.slips(since)
	for _, name := range names {
		if name.isSold && !name.closes.Before(since) {
			all = append(all, source{slip: name.file})
		}
	}
	return all, cmp.Or(err, unlisted)
}

// recent returns the files of the last day on which anything was sold, from the newest.
func (f *folder) recent(chain *beacon.Chain) ([]source, error) {
	ids, _, err := f.allBatches()
	last, unlisted := f.lastSlip(func(name slipName) bool { return name.isSold })
	newest := last.closes
	if len(ids) > 0 {
		newest = slices.MaxFunc([]time.Time{newest, source{batch: ids[len(ids)-1]}.begun(chain)}, time.Time.Compare)
	}
	all, unread := f.sources(chain, newest.Add(-ordersLife-slack(chain)))
	begun := make(map[source]time.Time, len(all))
	for _, s := range all {
		begun[s] = s.begun(chain)
	}
	slices.SortStableFunc(all, func(a, b source) int { return begun[b].Compare(begun[a]) })
	return all, cmp.Or(err, unlisted, unread)
}

// orderField cannot match within a string, where a quotation mark has a backslash before it.
var orderField = []byte(`,"order":`)

// ordersIn returns each line's ID, which may be empty. It checks no plan, so damage to one hides no order.
func (f *folder) ordersIn(s source) (ids []string, _ error) {
	paths := []string{f.slipPath(s.slip)}
	if s.slip == "" {
		waiting, err := f.waiting()
		if err != nil {
			return nil, err
		}
		paths = append(waiting[s.batch], f.pathOf(retiredDir, s.batch), f.pathOf(spareDir, s.batch))
	}
	var whole []byte // the longest copy
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if len(text) > len(whole) {
			whole = text
		}
	}
	_, sales, _ := bytes.Cut(whole, []byte("\n"))
	for line := range bytes.Lines(sales[:bytes.LastIndexByte(sales, '\n')+1]) { // one that is cut short was never sold
		_, rest, _ := bytes.Cut(line, orderField)
		quoted, _ := strconv.QuotedPrefix(string(rest)) // Go has each escape that an ID's JSON may have
		id, _ := strconv.Unquote(quoted)
		ids = append(ids, strings.Clone(id))
	}
	return ids, nil
}

// A Sale is a ticket that an office has saved for a buyer, who may not have got or accepted it.
type Sale struct {
	Order  string       `json:"order,omitempty"` // its ID
	Ticket *draw.Ticket `json:"ticket"`
}

// Sold lists the tickets in an office's folder that were sold from a time on, and perhaps some that were open then.
// The registered ones come first, and then the postmarked ones by number. If after is not nil, it goes on from there.
// A file that cannot be read whole gives an error, and the list goes on. Sold writes nothing, and takes no lock.
func Sold(
	chain *beacon.Chain, organiser *draw.Organiser, dir string, since time.Time, after *draw.Code,
) iter.Seq2[Sale, error] {
	f := &folder{dir: dir, organiser: organiser, chain: chain.Hash()}
	return func(yield func(Sale, error) bool) {
		all, err := f.sources(chain, since)
		skip := 0
		if err == nil && after != nil {
			all, skip, err = f.resume(all, *after)
		}
		if err := cmp.Or(f.checkExists(), err); err != nil {
			yield(Sale{}, err)
			return
		}
		for _, s := range all {
			sales, err := f.readSales(chain, s)
			if err != nil && !errors.Is(err, draw.ErrNoDraws) && !yield(Sale{}, err) {
				return
			}
			for i := skip; sales != nil && i < sales.Len(); i++ {
				t := sales.Ticket(i)
				isLost := t.Method == ""
				if !isLost && !t.Code.Closes().Before(since) && !yield(Sale{sales.Order(i), t}, nil) {
					return
				}
			}
			skip = 0
		}
	}
}

// Sold is the function [Sold] for the office's own folder.
func (o *Office) Sold(since time.Time, after *draw.Code) iter.Seq2[Sale, error] {
	return Sold(o.client.Chain(), o.organiser, o.folder.dir, since, after)
}

// resume returns the files from that of a code on, and how many of its sales to pass over.
func (f *folder) resume(all []source, code draw.Code) (_ []source, skip int, err error) {
	from, position := source{batch: code.ID()}, code.Part()
	if code.Postmarked() {
		var name slipName
		name, err = f.slipOf(code)
		from, position = source{slip: name.file}, int(code.Number()-name.first)
	}
	if i := slices.Index(all, from); i >= 0 && err == nil {
		return all[i:], position + 1, nil
	}
	return nil, 0, cmp.Or(err, ErrNotOurs)
}

// readSales may return both the draws that are sound, and why those are not all.
func (f *folder) readSales(chain *beacon.Chain, s source) (sales, error) {
	if s.slip != "" {
		sheet, err := f.readSheet(chain, s.slip)
		if err != nil {
			return nil, err
		}
		return sheet, nil
	}
	waiting, _ := f.waiting() // the spare serves too
	copies, err := f.copiesOf(s.batch, waiting[s.batch])
	if err != nil {
		return nil, err
	}
	return copies[0].draws, copies[0].err
}
