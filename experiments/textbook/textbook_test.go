package main

import "testing"

func TestRefusingChangesNothing(t *testing.T) {
	for refusing := range 3 {
		if _, err := round(7, refusing); err != nil {
			t.Errorf("%d refuse: %v", refusing, err)
		}
	}
}

func TestCheatsAreCaught(t *testing.T) {
	c, private := newCommittee(4)
	d, spoilt := c.commit(0, randomPolynomial(c.threshold)), c.commit(0, randomPolynomial(c.threshold))
	spoilt.shares[1].right = d.shares[1].right
	if c.check(spoilt) == nil || c.check(c.commit(0, randomPolynomial(c.threshold+1))) == nil {
		t.Error("a bad share or a wrong degree is accepted")
	}
	if _, err := d.revealed(randomScalar()); err == nil {
		t.Error("a dealer can change its secret")
	}
	if _, err := c.rebuild(d, []decryption{c.decrypt(d, 0, private[0]), c.decrypt(d, 1, randomScalar())}); err == nil {
		t.Error("a wrong decryption is accepted")
	}
}
