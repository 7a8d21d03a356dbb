package harness

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

var canGuard = sync.OnceValue(func() bool { return sandbox.CanGuard() == nil })

// unguard lets a user who cannot guard a builder start one.
// It edits each of the arguments that names a builder's file, unless that has the setting.
func unguard(t testing.TB, dir string, args []string) {
	for _, path := range args {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		var config struct {
			Role      string
			Unguarded *bool
		}
		text, _ := os.ReadFile(path) // it may be a flag
		if json.Unmarshal(text, &config) == nil && config.Role == "builder" && config.Unguarded == nil {
			Check(t, os.WriteFile(path, bytes.Replace(text, []byte("{"), []byte(`{"unguarded": true,`), 1), 0o600))
		}
	}
}
