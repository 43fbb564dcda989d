package chaos

import (
	"bytes"
	"crypto/sha3"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"tallyglass.example/tallyglass/internal/crypto/curve"
	"tallyglass.example/tallyglass/internal/crypto/dealing"
	"tallyglass.example/tallyglass/internal/crypto/pvss"
	"tallyglass.example/tallyglass/internal/member/keyfolder"
	"tallyglass.example/tallyglass/internal/member/keys"
)

// A secret is something with which a member's part in an old round could be played again.
type secret struct {
	what  string
	bytes []byte
}

// secretsOf returns the members' present seeds, every key that comes of them, and
// their decrypted shares of the first epoch, if those keys were dealt it.
func (r *Run) secretsOf(m Members) (secrets []secret) {
	first, err := r.Net.Chain.VerifyRound(r.fromMirror("/v1/rounds/1"))
	r.must(err)
	shares, err := r.Net.Chain.VerifyShares(first.Proof.Header, r.fromMirror("/v1/epochs/0/shares"))
	r.must(err)
	genesis, set := r.Net.Chain.Committee(0), dealing.Set{Commitments: shares.Commitments, Shares: shares.Encrypted}
	blinds, err := genesis.Scheme().R(set)
	r.must(err)
	for _, i := range m {
		f := r.changes.folders[string(r.seatOf(i).LinkKey)]
		add := func(what string, b []byte) { secrets = append(secrets, secret{what + " of " + r.pathOf(f), b}) }
		seed, private := r.seedIn(f), r.keysIn(f)
		add("the seed", seed[:])
		add("the link key", private.Link.Seed())
		add("the dealing key", private.Dealing.Seed())
		add("the consensus key", private.Consensus.Seed())
		add("the decryption key", r.scalarOf(seed, "decryption", private.Decryption))
		add("the certificate key", r.scalarOf(seed, "certificate", private.Certificate))
		number, dealt := private.SeatIn(genesis)
		if !dealt {
			continue
		}
		encrypted, err := genesis.Scheme().Encrypted(set, number)
		r.must(err)
		for k := range encrypted {
			share, err := pvss.Decrypt(private.Decryption, blinds[k], encrypted[k])
			r.must(err)
			add(fmt.Sprint("the share of round ", k+1), curve.AppendG1(nil, share)[1:]) // past the flags, so in either form
		}
	}
	return secrets
}

func (r *Run) seedIn(f folder) keys.Seed {
	text, err := os.ReadFile(keyfolder.SeedPath(r.pathOf(f)))
	r.must(err)
	text = bytes.TrimSpace(text)
	seed, err := hex.DecodeString(string(text[len(text)-2*len(keys.Seed{}):]))
	r.must(err)
	return keys.Seed(seed)
}

// scalarOf derives a key again, since the product's type will not show it, and proves that it is the same.
func (r *Run) scalarOf(seed keys.Seed, use string, key *curve.Secret) []byte {
	stream := sha3.NewCSHAKE256(nil, []byte(curve.Domain+"key/"+use))
	stream.Write(seed[:])
	wide := make([]byte, 64)
	stream.Read(wide)
	var scalar curve.Scalar
	encoded := scalar.SetBytes(wide).Marshal()
	again := curve.NewSecret(bytes.NewReader(append(make([]byte, 64-len(encoded)), encoded...)))
	if again.Public1() != key.Public1() {
		r.Fatalf("the laboratory derives another %s key than the product", use)
	}
	return encoded
}

// spellings returns the ways in which bytes could have been written down.
func spellings(b []byte) [][]byte {
	reversed := slices.Clone(b)
	slices.Reverse(reversed)
	all := [][]byte{b, reversed, fmt.Appendf(nil, "%x", b), fmt.Appendf(nil, "%X", b)}
	for skip := range 3 { // base64 has a form for each alignment
		all = append(all, base64.RawStdEncoding.AppendEncode(nil, b[skip:][:27]))
	}
	return all
}

// search returns which secrets are in any file of the run's members and mirrors, their logs too, and how much it read.
func (r *Run) search(secrets []secret) (found []string, size int) {
	const filterBits = 26
	slot := func(b []byte) uint64 { return binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> (64 - filterBits) }
	filter, wanted := make([]bool, 1<<filterBits), map[[16]byte]string{}
	for _, s := range secrets {
		for _, spelling := range spellings(s.bytes) {
			filter[slot(spelling)], wanted[[16]byte(spelling)] = true, s.what
		}
	}
	hits := map[string]bool{}
	for _, root := range []string{"keys", "data", "logs"} {
		r.must(filepath.WalkDir(filepath.Join(r.Net.Dir, root), func(path string, entry fs.DirEntry, err error) error {
			var data []byte
			if err == nil && !entry.IsDir() {
				data, err = os.ReadFile(path)
			}
			size += len(data)
			for ; len(data) >= 16; data = data[1:] {
				if filter[slot(data)] && wanted[[16]byte(data)] != "" {
					hits[wanted[[16]byte(data)]+" is in "+path] = true
				}
			}
			if errors.Is(err, fs.ErrNotExist) { // the members are running
				return nil
			}
			return err
		}))
	}
	return slices.Sorted(maps.Keys(hits)), size
}

// expectFound searches for secrets, of which so many must be on the disks. It also plants
// the last one, so that a search which can find nothing does not pass.
func (r *Run) expectFound(secrets []secret, when string, want int) {
	planted := filepath.Join(r.Net.Members[0].Dir, "planted")
	r.must(os.WriteFile(planted, slices.Concat([]byte("odd"), secrets[len(secrets)-1].bytes), 0o600))
	found, size := r.search(secrets)
	r.must(os.Remove(planted))
	if len(found) != want+1 {
		r.Fatalf("%s, the disks hold %d secrets and not %d, with one planted: %.600s", when, len(found), want+1, fmt.Sprint(found))
	}
	r.Notef("%s, %d MB of files hold %d of %d old keys and shares", when, size>>20, want, len(secrets))
}
