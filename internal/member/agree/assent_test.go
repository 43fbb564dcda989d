package agree

import (
	"slices"
	"testing"
	"time"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/version"
	"tallyglass.example/tallyglass/internal/testkit/chaintest"
)

func (m *member) Assent() version.Protocol       { return m.assentsTo }
func (m *member) Decided(s version.Switch) error { return m.write(func() { m.switched = s }) }

// No release speaks it, and a member that is behind must still be able to certify the switch.
const laterProtocol = version.Newest + 1

var laterSwitch = version.Switch{Protocol: laterProtocol, From: 2}

func assenting(t *testing.T, members int) *cluster {
	c := newCluster(t, chaintest.New(1, 4, spec.Params{EpochsPerBlock: 1}), 1)
	for _, m := range c.members[:members] {
		m.assentsTo = laterProtocol
	}
	return c
}

func TestABlockSwitchesWithAQuorumOfAssentsAndIsNoSlowerWithout(t *testing.T) {
	usual := assenting(t, 0).finish(time.Minute)
	for name, try := range map[string]struct {
		members int
		spoilt  bool
		want    version.Switch
	}{
		"a quorum":              {3, false, laterSwitch},
		"too few":               {2, false, version.Switch{}},
		"a quorum with a cheat": {3, true, version.Switch{}},
		"a quorum and a cheat":  {4, true, laterSwitch},
	} {
		c := assenting(t, try.members)
		watch(c, func(from, _ int, m *wire.Offer) wire.Message {
			if try.spoilt && from == 1 {
				wrong := c.Keys[1].Certificate.Sign(AssentTag, nil)
				m.Assent.Signature = wrong.Bytes()
			}
			return m
		})
		watch(c, func(from, _ int, m *wire.Signatures) wire.Message {
			if got := c.members[from].switched; got != try.want {
				t.Errorf("%s: member %d signed the headers with %+v on its disk", name, from, got)
			}
			return m
		})
		if took := c.finish(time.Minute); took != usual {
			t.Errorf("%s: the block took %v, and not %v", name, took, usual)
		}
	}
}

func TestASwitchServesForOneProtocolAndOneHeight(t *testing.T) {
	c := assenting(t, 4)
	c.last = 2
	c.finish(time.Minute)
	earlier, own := c.decisions[1].encodedSwitch(c.signers), c.decisions[2].encodedSwitch(c.signers)
	plain := c.decisions[2][:vouchedSize+c.signers.Size()]
	for name, try := range map[string]struct {
		encoded []byte
		valid   bool
	}{
		"its own":          {own, true},
		"none":             {nil, true},
		"an earlier one":   {earlier, false},
		"another protocol": {append([]byte{1}, own[1:]...), false},
		"no assents":       {own[:1], false},
		"a byte more":      {append(slices.Clone(own), 0), false},
	} {
		if err := CheckValue(c.Chain.Committee(0), c.signers, 2, slices.Concat(plain, try.encoded)); (err == nil) != try.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}
