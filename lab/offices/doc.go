// Package offices is a fault test of ticket offices, in Go and in Node, as processes on a devnet. They sell all the
// while, and in the end every ticket that was given out must have a receipt, and the same one from both languages.
//
//	npm run --prefix js build && go test -v ./lab/offices -bin $PWD/bin/tallyglass
package offices
