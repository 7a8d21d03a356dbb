package ninja

// Edges of several build directories may rewrite one source, such as a build number. Each directory has its own
// records, so the user's cache says what edges have made of such a file since anybody else changed it.

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// A history is of one file. If it is lost, a build takes another's change for an edit, and fails.
type history struct {
	Versions []disk.Signature // an edge made each from the one before
	Modified int64            // the time of the last
}

// historyOf returns no name if the user has no cache.
func (b *build) historyOf(id disk.ID) (name string, h history) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", h
	}
	name = fmt.Sprintf("%s/quarry/rewrites-1/%x", cache, sha256.Sum256([]byte(b.files.Path(id))))
	data, _ := os.ReadFile(name) // there is none at first
	if gob.NewDecoder(bytes.NewReader(data)).Decode(&h) != nil || len(h.Versions) == 0 {
		return name, history{}
	}
	return name, h
}

// shareRewrite tells the builds of other directories of a write.
func (b *build) shareRewrite(w state.Write) {
	name, h := b.historyOf(w.File)
	if len(h.Versions) == 0 || h.Versions[len(h.Versions)-1] != w.Before {
		h.Versions = []disk.Signature{w.Before}
	}
	h.Versions, h.Modified = slices.Compact(append(h.Versions, w.After)), b.files.Stat(w.File).Modified
	var data bytes.Buffer
	_ = gob.NewEncoder(&data).Encode(h) // no history can fail
	if name != "" && os.MkdirAll(filepath.Dir(name), 0o700) == nil {
		_ = os.WriteFile(name, data.Bytes(), 0o600) // see history
	}
}

// onlyRewritten reports whether edges alone have changed a file since it was as a look found it.
func (b *build) onlyRewritten(look state.Look) bool {
	_, h := b.historyOf(look.File)
	return slices.Contains(h.Versions, look.Signature) && h.Modified == b.files.Stat(look.File).Modified &&
		h.Versions[len(h.Versions)-1] == b.files.Sign(look.File, disk.Bytes)
}
