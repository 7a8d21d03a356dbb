package harness

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

var canGuard = sync.OnceValue(func() bool { return sandbox.CanGuard() == nil })

// unguard edits each of the arguments that names a builder's file, unless that has the setting.
func (w *Workspace) unguard(args []string) {
	for _, path := range args {
		if !filepath.IsAbs(path) {
			path = w.Path(path)
		}
		var config struct {
			Role      string
			Unguarded *bool
		}
		text, _ := os.ReadFile(path) // it may be a flag
		if json.Unmarshal(text, &config) == nil && config.Role == "builder" && config.Unguarded == nil {
			Check(w.t, os.WriteFile(path, bytes.Replace(text, []byte("{"), []byte(`{"unguarded": true,`), 1), 0o600))
		}
	}
}
