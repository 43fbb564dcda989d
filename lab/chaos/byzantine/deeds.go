package byzantine

import (
	"os"
	"reflect"
	"slices"
	"strings"

	"tallyglass.example/tallyglass/internal/member/peer/wire"
)

// The deeds that a kind of message does not show.
const (
	HidVoucher        = "hidden-voucher"
	ProposedTwoBlocks = "two-blocks"
	ShowedPolka       = "hidden-polka"
)

// deeds is the network as tricks have it. It writes down each kind of message that
// they send to an honest member, because an attacker that is merely silent passes every scenario.
type deeds struct {
	wire.Network
	t     *traitor
	kinds []string
}

func (d *deeds) Send(m wire.Message, to ...int) {
	// A copy, since links queue one message only once, and a flood repeats itself.
	again := reflect.New(reflect.TypeOf(m).Elem())
	again.Elem().Set(reflect.ValueOf(m).Elem())
	d.Network.Send(again.Interface().(wire.Message), to...)
	if slices.Contains(d.kinds, kind(m)) || !d.t.attacking() {
		return
	}
	if slices.ContainsFunc(d.t.onlyHonest(d.Peers()), func(i int) bool { return slices.Contains(to, i) }) {
		d.note(kind(m))
	}
}

func (d *deeds) note(deed string) {
	if slices.Contains(d.kinds, deed) {
		return
	}
	d.kinds = append(d.kinds, deed)
	writeDeed(d.t.Deeds, deed)
}

func writeDeed(path, deed string) {
	file := must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer file.Close()
	must(file.WriteString(deed + "\n"))
}

func kind(m wire.Message) string { return reflect.TypeOf(m).Elem().Name() }

// Did reports whether a traitor has done a deed: one of those above, or sending an honest
// member a message of the named kind, such as "Vote". path is the traitor's Deeds.
func Did(path, deed string) bool {
	data, _ := os.ReadFile(path) // there is none until the first deed
	return slices.Contains(strings.Fields(string(data)), deed)
}
