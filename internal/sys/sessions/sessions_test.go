package sessions

import (
	"crypto/tls"
	"testing"
)

func TestOnlyFailuresInARowEndASession(t *testing.T) {
	c := NewConfig(0).ClientSessionCache
	for _, failures := range []int{lives - 1, lives - 1, lives, 1} {
		c.Put("a", new(tls.ClientSessionState))
		for range failures {
			c.Put("a", nil)
			c.Put("b", nil)
		}
		if _, kept := c.Get("a"); kept != (failures < lives) {
			t.Errorf("kept after %d failures: %v", failures, kept)
		}
	}
}
