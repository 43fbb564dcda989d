package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync"

	"tallyglass.example/tallyglass/internal/spec"
)

// A pager reads one server's lineage. An export gives all of that whatever is asked, which can be too long for one
// answer. Its pages are then made from the files of single handovers.
type pager struct {
	client *Client
	server string
	index  *spec.Index // of such an export
}

func (p *pager) fetch(ctx context.Context, a asking) ([]byte, error) {
	if p.index == nil {
		body, err := p.client.fetch(ctx, p.server, a.path(), spec.MaxLineageSize)
		if !errors.As(err, new(tooLong)) || !p.findIndex(ctx) {
			return body, err
		}
	}
	return p.fromFiles(ctx, a.from)
}

func (p *pager) findIndex(ctx context.Context) bool {
	var index spec.Index
	body, err := p.client.fetch(ctx, p.server, "/v1/"+spec.IndexFile, spec.MaxIndexSize)
	if err != nil || json.Unmarshal(body, &index) != nil {
		return false
	}
	p.index = &index
	p.client.lineTo(p.server).servesFiles.Store(true)
	return true
}

// fromFiles returns the part of the export's lineage that begins at a number. Like the whole, it confirms nothing.
func (p *pager) fromFiles(ctx context.Context, first uint64) ([]byte, error) {
	total := p.index.Handovers
	handovers := make([]*spec.Handover, min(mostConnections, total-min(total, first-1)))
	faults := make([]error, len(handovers))
	var reads sync.WaitGroup
	for i := range handovers {
		reads.Go(func() { handovers[i], faults[i] = p.read(ctx, first+uint64(i)) })
	}
	reads.Wait()
	if err := cmp.Or(faults...); err != nil {
		return nil, err
	}
	return spec.ExportedPage(handovers, total), nil
}

func (p *pager) read(ctx context.Context, number uint64) (*spec.Handover, error) {
	body, err := p.client.fetch(ctx, p.server, "/v1/"+spec.HandoverFile(number), int64(spec.MaxHandoverSize))
	if err != nil {
		return nil, err
	}
	return spec.ParseHandover(body)
}
