package importer

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"

	"github.com/xuri/excelize/v2"
)

const maxPacked, maxUnpacked = 32 << 20, 256 << 20

var errWorkbook = errors.New(`this is no sound .xlsx workbook; save it as one, or as "CSV UTF-8"`)

func isWorkbook(data []byte) bool { return bytes.HasPrefix(data, []byte("PK\x03\x04")) }

// unzip goes by the sizes that the archive states. Package zip reads no more than those.
func unzip(data []byte) (*zip.Reader, error) {
	if len(data) > maxPacked {
		return nil, errors.New("the workbook is larger than 32 MiB; save the list as CSV")
	}
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, errWorkbook
	}
	left := uint64(maxUnpacked)
	for _, part := range archive.File {
		if part.UncompressedSize64 > left {
			return nil, errors.New("the workbook is larger than 256 MiB once it is unpacked; save the list as CSV")
		}
		left -= part.UncompressedSize64
	}
	return archive, nil
}

// readWorkbook gives no rows if the organiser has yet to choose the sheet.
func (r *reading) readWorkbook(data []byte) (chosen []row, err error) {
	archive, err := unzip(data)
	if err != nil {
		return nil, err
	}
	scanned := make(chan map[string]looks, 1)
	go func() { scanned <- looksIn(archive) }()
	defer func() {
		if err != nil {
			return
		}
		parts := <-scanned
		r.looks = parts[partOf(archive, r.Reading.Sheet)]
		if parts == nil {
			chosen, err = nil, errWorkbook
		}
	}()
	// With these limits, the library writes no part of a private list to a temporary file.
	book, err := excelize.OpenReader(bytes.NewReader(data),
		excelize.Options{UnzipSizeLimit: maxUnpacked, UnzipXMLSizeLimit: maxUnpacked})
	if err != nil || book.SheetCount == 0 {
		return nil, errWorkbook
	}
	defer book.Close()
	var options []Option
	for _, sheet := range book.GetSheetList() {
		hidden := map[int]bool{}
		rows, err := readSheet(book, sheet, hidden)
		if err != nil {
			return nil, err
		} else if len(rows) == 0 || (r.Sheet != "" && r.Sheet != sheet) {
			r.elsewhere = append(r.elsewhere, rows...)
			continue
		} else if chosen == nil {
			chosen, r.Reading.Sheet, r.hidden = rows, sheet, hidden
		}
		options = append(options, Option{fmt.Sprintf("%q, with %d rows", sheet, len(rows)), Answers{Sheet: sheet}})
	}
	if len(options) > 1 {
		r.ask("sheet", "the workbook has several sheets, and only one is read", nil, options...)
		return nil, nil
	} else if chosen == nil && r.Sheet != "" {
		return nil, fmt.Errorf("no sheet with any text is named %q", r.Sheet)
	}
	return chosen, nil
}

func readSheet(book *excelize.File, sheet string, hidden map[int]bool) (rows []row, err error) {
	stream, err := book.Rows(sheet)
	if err != nil {
		return nil, errWorkbook
	}
	defer stream.Close()
	for number, width := 1, 0; stream.Next(); number++ {
		if stream.GetRowOpts().Hidden {
			hidden[number] = true
		}
		cells, err := stream.Columns(excelize.Options{RawCellValue: true})
		width = max(width, len(cells))
		if err != nil {
			return nil, errWorkbook
		} else if number > maxCells || (len(cells) > 0 && number*width > maxCells) {
			return nil, errTooManyCells
		}
		rows = appendRow(rows, number, cells)
	}
	if stream.Error() != nil {
		return nil, errWorkbook
	}
	return rows, nil
}
