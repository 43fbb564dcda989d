package main

// recordOverhead is what TLS 1.3 adds to a text: a header, the content's type and a tag.
const recordOverhead = 5 + 1 + 16

// A log holds the events that every stream gets. An entry never changes, and makes one record and one segment.
// So a stream's record number and sequence number both follow from the entry, and a repair sends the same bytes.
type log []entry

type entry struct {
	text       []byte // with its content type
	start, end uint32 // of its record, among the bytes of all
}

func (l log) with(event []byte) log {
	const applicationData = 23
	var start uint32
	if len(l) > 0 {
		start = l[len(l)-1].end
	}
	text := append(event[:len(event):len(event)], applicationData)
	return append(l, entry{text, start, start + uint32(len(event)) + recordOverhead})
}
