// Package keyfolder makes, reads and erases what a member keeps in its key folder:
// its node keys, its public card, and the requests that its operator has signed.
package keyfolder

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/member/signstate"
	"tallyglass.example/tallyglass/internal/spec"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

// A seed's file begins with its kind, so that people and secret scanners can tell what they are looking at.
const (
	secretPrefix = "TALLYGLASS-SECRET-"
	nodeSeed     = secretPrefix + "SEED-"
	operatorSeed = secretPrefix + "OPERATOR-"
)

// SeedPath returns where a key folder holds the seed of the member's node keys.
func SeedPath(dir string) string { return filepath.Join(dir, "secret.key") }

// OperatorPath returns where a rehearsal keeps the operator key, which otherwise stays offline.
func OperatorPath(dir string) string { return filepath.Join(dir, "operator.key") }

// RecordPath returns where a key folder holds the signing record.
func RecordPath(dir string) string { return filepath.Join(dir, "signing.record") }

// CardPath returns where a key folder holds the member's public card.
func CardPath(dir string) string { return filepath.Join(dir, "public.json") }

// A Holder is who a set of node keys is made for.
type Holder struct {
	Chain         spec.Hash // the running chain to join; zero for a ceremony
	Name, Address string
	// Operator is the public half of the operator key. If it is nil, as in a rehearsal,
	// a key is made beside the node keys, and the card is signed at once.
	Operator ed25519.PublicKey
}

// Keygen is [Holder.Keygen] for the rehearsal of a ceremony.
func Keygen(dir, name, address string) (Card, error) {
	return Holder{Name: name, Address: address}.Keygen(dir)
}

// Keygen makes a member's node keys, signing record and card in dir. It overwrites nothing. Above
// all it never writes a fresh record beside an old key, which would let that key sign twice.
// If it fails or is killed, it can be run again.
func (h Holder) Keygen(dir string) (card Card, err error) {
	if err := errors.Join(spec.CheckName(h.Name), CheckAddress(h.Address)); err != nil {
		return Card{}, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return Card{}, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY)) // or another run's keys would pass for abandoned
	defer lock.Close()
	if isAlone, err := lock.TryLock(); !isAlone {
		return Card{}, cmp.Or(err, fmt.Errorf("%s is in use, and keys are never overwritten; choose another folder", dir))
	}
	if err := clearUnfinished(dir); err != nil {
		return Card{}, err
	}
	err = checkAbsent(SeedPath(dir), OperatorPath(dir), RecordPath(dir), CardPath(dir), RenewedPath(dir))
	if err != nil {
		return Card{}, err
	}
	return h.makeKeys(dir)
}

func (h Holder) makeKeys(dir string) (Card, error) {
	seed, operator := NewSeed(), NewSeed()
	card, private := Card{Chain: h.Chain, Address: h.Address}, keys.Derive(seed)
	if h.Operator != nil {
		card.Member = private.Member(h.Chain, h.Name, spec.KeyVersion{}, h.Operator, rand.Reader)
	} else {
		card.Member = private.Seat(h.Chain, h.Name, spec.KeyVersion{}, keys.DeriveOperator(operator), rand.Reader)
	}
	err := durable.Replace(unfinishedCardPath(dir), card.JSON(), 0o644)
	if err == nil {
		err = saveNodeKeys(dir, seed, "")
	}
	if err == nil && h.Operator == nil {
		err = saveSeed(OperatorPath(dir), operatorSeed, operator, "")
	}
	if err != nil {
		return Card{}, err
	}
	// The card gets its name last: whoever has published one has the rest on disk.
	return card, durable.Rename(unfinishedCardPath(dir), CardPath(dir))
}

// NewSeed returns a seed that nobody has used.
func NewSeed() (seed keys.Seed) {
	rand.Read(seed[:])
	return seed
}

func saveNodeKeys(dir string, seed keys.Seed, seat string) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	if err := saveSeed(SeedPath(dir), nodeSeed, seed, seat); err != nil {
		return err
	}
	return signstate.Create(RecordPath(dir))
}

// AddKeys saves a seed from [NewSeed] as a seat's later keys, in the key folder dir, and returns their
// folder. They appear in one step, since a member that is running takes them up at once.
func AddKeys(dir, name, seat string, seed keys.Seed) (folder string, err error) {
	temp := filepath.Join(dir, ".new-"+name)
	defer os.RemoveAll(temp) // in case a step fails
	if err := saveNodeKeys(temp, seed, seat); err != nil {
		return "", err
	}
	if err := durable.MkdirAll(RenewedPath(dir)); err != nil { // no sooner, since an empty one passes for a missing disk
		return "", err
	}
	folder = filepath.Join(RenewedPath(dir), name)
	return folder, durable.Rename(temp, folder)
}

// saveSeed puts the seat's name, if any, in the seed's own file, so that no backup can part them.
func saveSeed(path, kind string, seed keys.Seed, seat string) error {
	return durable.CreateSecret(path, []byte(seedLine(kind, seed, seat)+"\n"))
}

// seedLine has the kind, the format's number, a checksum, the seed and the name. Any
// 64 digits are a seed, so without the checksum a damaged key would pass for another key.
func seedLine(kind string, seed keys.Seed, seat string) string {
	content := strings.TrimSpace(fmt.Sprintf("%x %s", seed[:], seat))
	sum := sha256.Sum256([]byte(kind + content))
	return fmt.Sprintf("%s2-%x-%s", kind, sum[:8], content)
}

// A seedFile is what a seed's file holds.
type seedFile struct {
	seed    keys.Seed
	seat    string
	checked bool // by its checksum, or by the card beside it
}

// loadSeed also reads format 1, which has no checksum.
func loadSeed(path, kind string) (seedFile, error) {
	data, err := ReadFile(path)
	if err != nil {
		return seedFile{}, cmp.Or(durable.Judge(path, err), err)
	}
	file, ok := parseSeed(data, kind)
	if !ok {
		return seedFile{}, fmt.Errorf("%s is damaged; restore it from its backup", path)
	} else if file.checked {
		return file, nil
	}
	data, err = durable.Read(CardPath(filepath.Dir(path))) // renewed and restored keys have no card
	if durable.IsUnreadable(err) {
		return seedFile{}, err
	}
	card, hasCard := ParseCard(data)
	file.checked = hasCard && kind == nodeSeed
	if file.checked && contradicts(card, file.seed) {
		return seedFile{}, fmt.Errorf("%s is damaged, or the card beside it is for other keys; "+
			"restore it from its backup, or move that card away", path)
	}
	return file, nil
}

func parseSeed(data []byte, kind string) (file seedFile, ok bool) {
	line := strings.TrimSpace(string(data))
	head, seat, named := strings.Cut(line, " ")
	digits := head[strings.LastIndex(head, "-")+1:]
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(keys.Seed{}) || (named && spec.CheckName(seat) != nil) {
		return seedFile{}, false
	}
	file = seedFile{keys.Seed(decoded), seat, line == seedLine(kind, keys.Seed(decoded), seat)}
	return file, file.checked || head == kind+"1-"+digits
}

// contradicts reports whether a card is for other node keys than a seed's. For
// a file without a checksum, nothing else shows damage.
func contradicts(card Card, seed keys.Seed) bool {
	// Two keys are compared, so that damage to the card is not taken for damage to the seed.
	private := keys.Derive(seed)
	return !private.Owns(&card.Member) && !bytes.HasSuffix(private.Consensus, card.Member.ConsensusKey)
}

// LoadKeys reads the node keys that [Keygen] left in dir.
func LoadKeys(dir string) (*keys.Private, error) {
	file, err := loadSeed(SeedPath(dir), nodeSeed)
	if errors.Is(err, fs.ErrNotExist) && !durable.IsUnreadable(err) {
		return nil, fmt.Errorf("%s holds no keys; name the folder that \"tallyglass keygen\" made", dir)
	} else if err != nil {
		return nil, err
	}
	return NodeSeed{file.seed, file.seat}.Keys(), nil
}

// A NodeSeed is all that a backup must hold of one set of node keys.
type NodeSeed struct {
	seed keys.Seed
	seat string
}

// LoadNodeSeed reads and checks the seed in a folder.
func LoadNodeSeed(dir string) (NodeSeed, error) {
	file, err := loadSeed(SeedPath(dir), nodeSeed)
	return NodeSeed{file.seed, file.seat}, err
}

// ParseNodeSeed decodes a seed's file, and reports whether it is sound.
func ParseNodeSeed(data []byte) (NodeSeed, bool) {
	file, ok := parseSeed(data, nodeSeed)
	return NodeSeed{file.seed, file.seat}, ok
}

// File returns the seed's file, in the present format.
func (s NodeSeed) File() []byte { return []byte(seedLine(nodeSeed, s.seed, s.seat) + "\n") }

// Keys derives the node keys.
func (s NodeSeed) Keys() *keys.Private {
	private := keys.Derive(s.seed)
	private.Name = s.seat
	return private
}
