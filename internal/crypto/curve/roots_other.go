//go:build !amd64

package curve

import "github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

func guessPowers(xs []fp.Element) { powers(xs) }
