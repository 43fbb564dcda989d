package upstream

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"tallyglass.example/tallyglass/internal/api"
	"tallyglass.example/tallyglass/internal/history"
	"tallyglass.example/tallyglass/internal/registry"
	"tallyglass.example/tallyglass/internal/spec"
)

// firstSize is the length of the number with which an answer begins.
const firstSize = 8

// History returns the server's answer to a want. Unlike the other methods it has no limit of
// time, since only its caller knows how many other answers share the link.
func (s *Server) History(ctx context.Context, c *spec.Chain, want history.Want) (*history.Answer, error) {
	if s.archive {
		return s.historyFromTiles(ctx, c, want)
	}
	body, err := s.request(ctx, http.MethodGet, pathOn(c, "%s", api.HistoryPath(want)), answerLimit(c, want))
	return parseAnswer(c, want, body, err)
}

func answerLimit(c *spec.Chain, want history.Want) int {
	record := want.Part.MaxRecord(c)
	return firstSize + min(record*int(min(want.Span().Len(), history.ServerAnswer)), max(record, history.ServerAnswer))
}

func parseAnswer(c *spec.Chain, want history.Want, body []byte, err error) (*history.Answer, error) {
	if err != nil {
		return nil, err
	} else if len(body) < firstSize {
		return nil, wrongLength("the answer of " + want.Part.String())
	}
	a := &history.Answer{Want: want, First: binary.BigEndian.Uint64(body), Records: body[firstSize:]}
	return a, a.Reaches(c)
}

// Newest returns the number of the newest record that the server says it holds, of a part that counts from 1, or 0.
func (s *Server) Newest(ctx context.Context, c *spec.Chain, part history.Part) (uint64, error) {
	want := history.Want{Part: part, First: history.Endless, End: history.Endless}
	body, err := s.get(ctx, pathOn(c, "%s", api.HistoryPath(want)), 0, firstSize)
	a, err := parseAnswer(c, want, body, err)
	if err != nil {
		return 0, err
	} else if a.First > part.At(c, c.LastRound())+1 {
		return 0, fmt.Errorf("%w answer: the chain will never have such %s", spec.ErrMalformed, part)
	}
	return max(1, a.First) - 1, nil
}

// Records returns the newest run of the wanted records that the server holds, and the number of the first.
// It waits so long for the first that is wanted to exist. It fails if there are none.
func (s *Server) Records(
	ctx context.Context, c *spec.Chain, want history.Want, wait time.Duration,
) (first uint64, records [][]byte, err error) {
	path := pathOn(c, "%s?wait=%dms%s", api.HistoryPath(want), wait.Milliseconds(), s.role)
	body, err := s.get(ctx, path, wait, answerLimit(c, want))
	a, err := parseAnswer(c, want, body, err)
	if err != nil {
		return 0, nil, err
	} else if len(a.Records) == 0 {
		return 0, nil, &Refusal{Status: http.StatusServiceUnavailable, Detail: "it does not hold those " + want.Part.String()}
	}
	records, err = a.Split(c)
	return a.First, records, err
}

// oldest returns from one to count records, from a number on. If the server's answer begins
// later than that, there is a hole or the records are too large, so it asks for half as many.
func (s *Server) oldest(
	ctx context.Context, c *spec.Chain, part history.Part, from, count uint64, wait time.Duration,
) ([][]byte, error) {
	for {
		first, records, err := s.Records(ctx, c, history.Want{Part: part, First: from, End: from + count}, wait)
		if err != nil || first == from {
			return records, err
		}
		count = min(first-from, count/2)
	}
}

// Seals returns from one to count seals, from a height on.
func (s *Server) Seals(
	ctx context.Context, c *spec.Chain, from, count uint64, wait time.Duration,
) ([]*spec.Seal, error) {
	count = min(count, uint64(max(1, history.ServerAnswer/c.MaxSealSize())))
	records, err := s.oldest(ctx, c, history.Seals, from, count, wait)
	if err != nil {
		return nil, err
	}
	return history.ParseSeals(c, records)
}

// Openings returns from one to count openings, from a round on.
func (s *Server) Openings(
	ctx context.Context, c *spec.Chain, from, count uint64, wait time.Duration,
) ([]spec.Opening, error) {
	count = min(count, uint64(history.ServerAnswer/len(spec.Opening{})))
	records, err := s.oldest(ctx, c, history.Openings, from, count, wait)
	return history.ParseOpenings(records), err
}

// Commitments returns an epoch's commitments.
func (s *Server) Commitments(ctx context.Context, c *spec.Chain, epoch uint64) ([]byte, error) {
	records, err := s.oldest(ctx, c, history.Commitments, epoch, 1, 0)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// Claims returns the claims of from one to count blocks, from a height on.
func (s *Server) Claims(ctx context.Context, c *spec.Chain, from, count uint64) ([]*registry.Record, error) {
	records, err := s.oldest(ctx, c, history.Claims, from, min(count, history.MostClaims), 0)
	if err != nil {
		return nil, err
	}
	return history.ParseClaims(records)
}
