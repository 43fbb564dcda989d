package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The specification's sizes, in bytes.
const (
	headerSize = 296
	keySize    = 96
)

// A header is what the checks need of an epoch's header.
type header struct {
	epoch           uint64
	committee, next digest
}

func parseHeader(data []byte) header {
	return header{binary.BigEndian.Uint64(data[32:]), digest(data[40:72]), digest(data[72:104])}
}

// A handover is read here from the specification, so that the product's verifier is not the only judge.
type handover struct {
	header
	fixed   digest   // of all but the certificate, which may differ between servers
	changes []string // such as "renew node-3", "remove node-4" and "add joiner"
}

// readLineage verifies a whole lineage, and teaches it to the chain. It returns what it could read even if that fails.
func (c *chain) readLineage(body []byte) (list []handover, err error) {
	var lineage struct {
		Handovers []string
		Total     *int // is left out by a server that may lack some
	}
	if err := json.Unmarshal(body, &lineage); err != nil {
		return nil, err
	}
	err = c.VerifyLineage(body)
	if lineage.Total != nil && *lineage.Total != len(lineage.Handovers) {
		err = errors.Join(err, fmt.Errorf("it has %d of %d handovers", len(lineage.Handovers), *lineage.Total))
	}
	for k, text := range lineage.Handovers {
		data, _ := hex.DecodeString(text) // the verifier refuses what is not hexadecimal
		if len(data) < headerSize+2 {
			break
		}
		rest := data[min(len(data), headerSize+2+int(binary.BigEndian.Uint16(data[headerSize:]))):]
		h := handover{header: parseHeader(data), fixed: sha256.Sum256(slices.Concat(data[:headerSize], rest))}
		if err == nil {
			h.changes = c.nameChanges(k, bytes.NewBuffer(rest))
		}
		list = append(list, h)
	}
	return list, err
}

// nameChanges reads a verified handover's two lists: the keys that go from a committee, and those that come.
func (c *chain) nameChanges(old int, lists *bytes.Buffer) (changes []string) {
	committees := c.Committees()
	number := func() int { return int(binary.BigEndian.Uint16(lists.Next(2))) }
	for range number() {
		changes = append(changes, "remove "+committees[old].Members[number()])
	}
	for range number() {
		name := committees[old+1].Members[number()]
		lists.Next(keySize)
		if at := slices.Index(changes, "remove "+name); at >= 0 {
			changes[at] = "renew " + name
		} else {
			changes = append(changes, "add "+name)
		}
	}
	return changes
}

// lineageIn returns the handovers that a read brought, and whether it brought a lineage at all.
func (c *checker) lineageIn(rd read) ([]handover, bool) {
	list := sources(rd)
	if rd.Ask != askLineage || len(list) == 0 {
		return nil, false
	}
	return c.documents[list[0]].handovers, true
}

// holder returns the number of the committee that holds an epoch.
func holder(lineage []handover, epoch uint64) (number int) {
	for _, h := range lineage {
		if h.epoch < epoch {
			number++
		}
	}
	return number
}

// checkLineage returns the longest lineage, having compared every server's with it and with its own earlier ones.
func (c *checker) checkLineage() (whole []handover, seen []time.Time) {
	lengths := make([]progress, len(c.Servers))
	for _, rd := range c.Reads {
		list, ok := c.lineageIn(rd)
		if !ok {
			continue
		}
		for k, h := range list {
			if k == len(whole) {
				whole, seen = append(whole, h), append(seen, rd.Got)
			}
			c.expectOf(oneLineage, h.fixed == whole[k].fixed, rd, "handover %d differs from the first that was seen", k+1)
		}
		needed := int(lengths[rd.Server].before(rd.Sent))
		if round := c.at[rd.Server].before(rd.Sent); round > 0 {
			needed = max(needed, holder(whole, c.chain.EpochOf(round)+1))
		}
		named := namesTotal(c.Bodies[rd.Bodies[0]])
		c.expectOf(oneLineage, named || !c.owesTotal(rd), rd, "it names no total, though it has caught up")
		if named || !c.refilling(rd) {
			c.expectOf(oneLineage, len(list) >= needed, rd, "it has %d handovers, and had or needed %d", len(list), needed)
		}
		lengths[rd.Server].add(uint64(len(list)), rd.Got)
	}
	for server, name := range c.Servers {
		if held := int(lengths[server].before(c.End)); len(whole) > 0 && c.present(server, c.End) {
			c.expect(oneLineage, held == len(whole), c.End, func() string {
				return fmt.Sprintf("%s ended with %d of %d handovers", name, held, len(whole))
			})
		}
	}
	return whole, seen
}

func namesTotal(body []byte) bool {
	var lineage struct{ Total *int }
	json.Unmarshal(body, &lineage) // verifying refuses what is not JSON
	return lineage.Total != nil
}

// owesTotal reports whether a server had neither of the two excuses for naming no total. It held the newest round that
// can exist, so it was not catching up. And that round's seal needs a block which cannot have begun before the
// server last started.
func (c *checker) owesTotal(rd read) bool {
	started := c.chain.Due(0)
	if tenure := c.Tenures[rd.Server]; tenure.From.After(started) {
		started = tenure.From
	}
	for _, s := range c.spans(spanFault) {
		if slices.Contains(s.Servers, rd.Server) && !s.From.After(rd.Got) && s.To.After(started) {
			started = s.To
		}
	}
	round := c.at[rd.Server].before(rd.Sent)
	return c.present(rd.Server, rd.Got) && rd.Got.Before(c.chain.Due(round+1)) &&
		round >= c.chain.firstRoundOfBlock(c.chain.heightAfter(started)-1)
}

// refilling reports whether the present step has taken the server's history from it.
func (c *checker) refilling(rd read) bool {
	for _, step := range c.Spans {
		if step.Kind != spanStep || !step.holds(rd.Got) || !slices.Contains(stepsThatLoseHistory, step.Name) {
			continue
		}
		return slices.ContainsFunc(c.Spans, func(s span) bool {
			begun := step.holds(s.From) && s.From.Before(rd.Got)
			return s.Kind == spanFault && begun && slices.Contains(s.Servers, rd.Server)
		})
	}
	return false
}

// checkCommittees requires each round to name the committees that the lineage gives its epoch and the next.
func (c *checker) checkCommittees(lineage []handover) {
	hashes := []digest{c.chain.Committees()[0].Hash}
	for _, h := range lineage {
		hashes = append(hashes, h.next)
	}
	for _, rd := range c.Reads {
		for _, s := range sources(rd) {
			d := c.documents[s]
			if d.header == nil {
				continue
			}
			epoch := c.chain.EpochOf(d.number)
			number := holder(lineage, epoch)
			right := header{epoch, hashes[number], hashes[holder(lineage, epoch+1)]}
			c.expectOf(rightCommittee, *d.header == right, rd, "round %d is not of committee %d", d.number, number)
		}
	}
}

// checkChanges pairs each change in the lineage with one that an operator had handed in before.
func (c *checker) checkChanges(lineage []handover, seen []time.Time) {
	asked := c.spans(spanChange)
	for k, h := range lineage {
		for _, change := range h.changes {
			at := slices.IndexFunc(asked, func(s span) bool { return s.Name == change && s.From.Before(seen[k]) })
			c.expect(asAsked, at >= 0, seen[k], func() string { return "nobody asked to " + change })
			if at >= 0 {
				c.verdicts[asAsked].worst = max(c.verdicts[asAsked].worst, seen[k].Sub(asked[at].From))
				asked = slices.Delete(asked, at, at+1)
			}
		}
	}
	for _, s := range asked {
		c.expect(asAsked, false, s.From, func() string { return "no handover came to " + s.Name })
	}
}
