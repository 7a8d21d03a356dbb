package client

// This file remembers what -o has written for this user, so that a later one can tell that from the user's own work.
//
// Invariant: the record only ever allows a replacement. So a line that is lost or torn costs a refusal, and no file.

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

// writtenBytes holds the lines of 127,000 outputs. A record of twice that is cut back to it.
const writtenBytes = 4 << 20

// A record is a file of hashes, in the user's cache.
type record string

const (
	writtenRecord  record = "written-1"  // the fingerprints of outputs and reports
	reportedRecord record = "reported-1" // where reports have gone: see reportsDirectory.mark
)

func (r record) file() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "quarry", string(r)), err
}

func (r record) read() (map[string]bool, error) {
	name, err := r.file()
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(name)
	lines := map[string]bool{}
	for line := range bytes.FieldsSeq(text) {
		lines[string(line)] = true
	}
	return lines, err
}

// note comes before the writing, so that a kill leaves nothing unnoted. If it fails, later commands replace less.
func (r record) note(lines []string) { _ = r.add(lines) }

func (r record) add(lines []string) error {
	name, err := r.file()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	if info, err := os.Stat(name); err == nil && info.Size() > 2*writtenBytes {
		if old, err := os.ReadFile(name); err == nil {
			_ = renameio.WriteFile(name, old[max(0, len(old)-writtenBytes):], 0o600) // or else it grows on
		}
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n" + strings.Join(lines, "\n"))
	return errors.Join(err, file.Close())
}
