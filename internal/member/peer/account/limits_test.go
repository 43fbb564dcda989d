package account

import (
	"testing"
	"time"
)

func TestColludersAreReadAtASixthOfTheLinkHoweverManyTheyAre(t *testing.T) {
	for _, members := range []int{4, 120, 300, 1000} {
		sizes := Sizes{Members: members, Speed: 100e6 / 8, Period: 2 * time.Second}
		if read := float64(members/3) * sizes.OfLink(1, true).ReadBulk.PerSecond; read > sizes.Speed/6+1 {
			t.Errorf("%d members: %.0f Mbit/s on each lane", members, read*8/1e6)
		}
	}
}
