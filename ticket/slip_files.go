package ticket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tallyglass.example/tallyglass/beacon"
	"tallyglass.example/tallyglass/draw"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// Each slip has one file, in a folder for its hour. It is written before the slip leaves, with unsoldSuffix, and again
// with its postmark before a ticket does. No file ever changes, so a restored backup sets nothing back.
const slipsDir, soldSuffix, unsoldSuffix = "slips", ".jsonl", ".unsold"

const hourLayout, secondLayout = "20060102-15", "20060102-150405"

var slipPattern = regexp.MustCompile(`^(\d{8}-\d{6})-(\d{16})-(\d{1,7})(\.jsonl|\.unsold)$`)

// A slipName holds the numbers, so that no damage to a file can have them used again.
type slipName struct {
	file       string
	closes     time.Time
	first, end uint64
	isSold     bool
}

func parseSlipName(file string) (slipName, bool) {
	fields := slipPattern.FindStringSubmatch(file)
	if fields == nil {
		return slipName{}, false
	}
	closes, err := time.Parse(secondLayout, fields[1])
	first, _ := strconv.ParseUint(fields[2], 10, 64) // 16 digits fit
	count, _ := strconv.ParseUint(fields[3], 10, 64)
	return slipName{file, closes, first, first + count, fields[4] == soldSuffix}, err == nil
}

// stemOf returns the name of a slip's file without its suffix.
func stemOf(chain *beacon.Chain, s beacon.Slip) string {
	return fmt.Sprintf("%s-%016d-%d", draw.SlipCloses(chain, s.Round).UTC().Format(secondLayout), s.First, s.Count)
}

func (f *folder) slipPath(file string) string {
	return filepath.Join(f.dir, slipsDir, file[:min(len(file), len(hourLayout))], file)
}

// hours returns the names of the slips' folders, in order.
func (f *folder) hours() (hours []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, slipsDir))
	for _, entry := range entries {
		if _, err := time.Parse(hourLayout, entry.Name()); err == nil {
			hours = append(hours, entry.Name())
		}
	}
	return hours, unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// slipsOf returns an hour's slips in order. A crash or a restore may leave both files of one, and the sold one counts.
func (f *folder) slipsOf(hour string) (names []slipName, _ error) {
	entries, err := os.ReadDir(filepath.Join(f.dir, slipsDir, hour))
	sold := ""
	for _, entry := range entries {
		name, ok := parseSlipName(entry.Name())
		if ok && strings.HasPrefix(name.file, hour) && name.file != sold+unsoldSuffix {
			names, sold = append(names, name), strings.TrimSuffix(name.file, soldSuffix)
		}
	}
	return names, unlessMissing(err)
}

// slips returns those of a time's hour and of all later ones.
func (f *folder) slips(since time.Time) (all []slipName, _ error) {
	hours, err := f.hours()
	for _, hour := range hours {
		if hour >= since.UTC().Format(hourLayout) {
			names, unlisted := f.slipsOf(hour)
			all, err = append(all, names...), cmp.Or(err, unlisted)
		}
	}
	return all, err
}

// lastSlip returns the newest that fits, or the zero value.
func (f *folder) lastSlip(fits func(slipName) bool) (slipName, error) {
	hours, err := f.hours()
	for i := len(hours) - 1; i >= 0 && err == nil; i-- {
		var names []slipName
		names, err = f.slipsOf(hours[i])
		for _, name := range slices.Backward(names) {
			if fits(name) {
				return name, err
			}
		}
	}
	return slipName{}, err
}

// slipOf finds the sold slip that has a code's closing second and number.
func (f *folder) slipOf(code draw.Code) (slipName, error) {
	names, err := f.slipsOf(code.Closes().Format(hourLayout))
	for _, name := range names {
		if name.isSold && name.closes.Equal(code.Closes()) && name.first <= code.Number() && code.Number() < name.end {
			return name, nil
		}
	}
	return slipName{}, cmp.Or(err, ErrNotOurs)
}

func (f *folder) readSheet(chain *beacon.Chain, file string) (*draw.Sheet, error) {
	path := f.slipPath(file)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sheet, err := draw.ReadSheet(chain, text)
	switch {
	case err != nil:
	case stemOf(chain, sheet.Slip())+filepath.Ext(file) != file:
		err = errors.New("it holds another slip than its name says")
	case filepath.Ext(file) == soldSuffix && len(sheet.Ticket(0).Slip.Postmark) == 0:
		err = errors.New("it has no postmark")
	case f.organiser != nil && sheet.Slip().Organiser != f.organiser.Key():
		err = fmt.Errorf("%w %v", draw.ErrOtherKey, beacon.Hash(sheet.Slip().Organiser))
	}
	if err != nil {
		return nil, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return sheet, nil
}

// saveSheet leaves no file if it fails, or a ticket that never left would count as sold.
func (f *folder) saveSheet(file string, sheet *draw.Sheet) error {
	if err := f.lock.check(); err != nil {
		return err
	}
	path := f.slipPath(file)
	err := durable.MkdirAll(filepath.Dir(path))
	if err == nil {
		err = durable.Replace(path, sheet.File(), 0o600)
	}
	if err != nil {
		_ = os.Remove(path)
		_ = os.Remove(path + ".tmp")
	}
	return err
}
