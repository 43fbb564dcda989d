package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// ReadJSON decodes a file into v.
func ReadJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON replaces a file with v's JSON in one step.
func WriteJSON(path string, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	// Hosts may share a folder, so each writes through a file of its own.
	temp := fmt.Sprint(path, ".", os.Getpid())
	return errors.Join(os.WriteFile(temp, append(data, '\n'), 0o644), os.Rename(temp, path))
}
