package keyfolder

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tallyglass.example/tallyglass/internal/member/keys"
	"tallyglass.example/tallyglass/internal/sys/durable"
)

const publicPrefix = "tallyglass-operator-1-"

// CreateOperatorKey makes an operator key in a file that must not exist.
func CreateOperatorKey(path string) (ed25519.PrivateKey, error) {
	seed := NewSeed()
	if err := saveSeed(path, operatorSeed, seed, ""); err != nil {
		return nil, err
	}
	return keys.DeriveOperator(seed), nil
}

// PublicPath returns where [CreateOperatorPair] puts the public half of the key at path.
func PublicPath(path string) string { return strings.TrimSuffix(path, ".key") + ".pub" }

// CreateOperatorPair is [CreateOperatorKey], and also writes the public half, which the server needs.
func CreateOperatorPair(path string) (ed25519.PublicKey, error) {
	for _, path := range []string{path, PublicPath(path)} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s exists, and keys are never overwritten; choose another name", path)
		}
	}
	key, err := CreateOperatorKey(path)
	if err != nil {
		return nil, err
	}
	public := key.Public().(ed25519.PublicKey)
	err = durable.CreateWhole(PublicPath(path), fmt.Appendf(nil, "%s%x\n", publicPrefix, []byte(public)), 0o644)
	if err != nil && checkAbsent(PublicPath(path)) == nil {
		_ = durable.Erase(path) // nobody knows of it, and it would stand in the way of the next try
	}
	return public, err
}

// LoadOperatorKey reads the file that [CreateOperatorKey] made.
func LoadOperatorKey(path string) (ed25519.PrivateKey, error) {
	data, err := ReadFile(path)
	if err == nil && !strings.HasPrefix(string(data), operatorSeed) {
		return nil, fmt.Errorf("%s is not an operator key; name the .key file from \"tallyglass keygen operator\"", path)
	}
	file, err := loadSeed(path, operatorSeed)
	if err != nil {
		return nil, err
	}
	return keys.DeriveOperator(file.seed), nil
}

// LoadOperatorPublic reads the public half that [CreateOperatorPair] wrote.
func LoadOperatorPublic(path string) (ed25519.PublicKey, error) {
	data, err := ReadPublicFile(path)
	if err != nil {
		return nil, err
	}
	digits, ok := strings.CutPrefix(strings.TrimSpace(string(data)), publicPrefix)
	key, err := hex.DecodeString(digits)
	if !ok || err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("%s is not the .pub file from \"tallyglass keygen operator\"", path)
	}
	return key, nil
}

// OperatorKeysIn returns the files in a folder that are operator keys, whatever their names.
func OperatorKeysIn(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // a folder that cannot be read shows none
	for _, e := range entries {
		if !e.Type().IsRegular() {
			continue
		}
		path := filepath.Join(dir, e.Name())
		if _, err := LoadOperatorKey(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}
