package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const (
	recordFile    = state.Dir + "/settings.json"
	recordVersion = 1
	checkedCache  = state.Dir + "/checked-cache"
)

// An Origin is what is known of how a setting got its value.
type Origin int

// The origins of settings. Their numbers are stored.
const (
	Unknown     Origin = iota
	Replayed           // a replay once had it too
	Regenerated        // Quarry's own run of the generator has set it
	Unexplained        // the user has caused it, in a way that no option repeats
)

// An Entry is a setting as it was at the last check.
type Entry struct {
	Signature uint64 `json:"signature"`
	Origin    Origin `json:"origin,omitempty"`
}

// A Record is what is known of a build directory's configuration. It ends with the generator's next first run.
type Record struct {
	Version int     `json:"version"`
	Born    int64   `json:"born"`
	Options Options `json:"options"`
	// Variables are those of the first and the last command that was seen.
	Variables []state.Sealed `json:"variables,omitempty"`
	// Seen says that one has been seen since the last check.
	Seen bool `json:"seen,omitempty"`

	// The rest is from the last check, which began at Checked. That is 0 if there has been none.
	Checked int64            `json:"checked"`
	Stamp   uint64           `json:"stamp"`
	Entries map[string]Entry `json:"entries"`
	// Matched says that a replay has once made the user's files.
	Matched bool `json:"matched"`
	// Refused says that it has failed the build, so the next must not pass merely since nothing more has changed.
	Refused bool `json:"refused,omitempty"`
	// Failed stands for the user's variables, if no replay could give the settings.
	Failed disk.Signature `json:"failed,omitempty"`
}

// Sign returns the Signature of a setting's Entry.
func (s Setting) Sign() uint64 { return xxhash.Sum64String(s.Type + "=" + s.Value) }

// HasValue reports whether a setting had that value with any type, for a declaration changes the type.
func (e Entry) HasValue(value string) bool {
	return slices.ContainsFunc([]string{"BOOL", "STRING", "PATH", "FILEPATH", "INTERNAL", "UNINITIALIZED"},
		func(kind string) bool { return e.Signature == Setting{Type: kind, Value: value}.Sign() })
}

// Stamp changes with every run of CMake or Meson in a directory, and with every edit of their settings.
func Stamp(dir string) uint64 {
	var times []int64
	for _, name := range []string{cmakeCache, "CMakeFiles/cmake.check_cache", "meson-private/coredata.dat"} {
		times = append(times, disk.StatOf(path.Join(dir, name)).Modified)
	}
	return xxhash.Sum64String(fmt.Sprint(times))
}

// Load returns an empty record if there is none from this configuration. A damaged one is an error.
func (g *Generator) Load(dir string) (*Record, error) {
	empty := &Record{Version: recordVersion, Born: disk.Born(find(dir, g.firstDir)), Options: Options{}}
	name := path.Join(dir, recordFile)
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return empty, nil
	}
	var r Record
	if err = cmp.Or(err, json.Unmarshal(text, &r)); err != nil {
		return empty, fmt.Errorf("%s is damaged: %w", name, err)
	} else if r.Version != recordVersion || r.Options == nil {
		return empty, fmt.Errorf("%s is from another version of Quarry", name)
	} else if r.Born != empty.Born && !g.isCopied(dir) {
		return empty, nil
	}
	r.Born = empty.Born
	return &r, nil
}

// Save replaces the stored record.
func (r *Record) Save(dir string) error {
	text, err := json.Marshal(r)
	name := path.Join(dir, recordFile)
	if err = cmp.Or(err, state.IgnoreInGit(dir), os.WriteFile(name+".new", text, 0o666)); err != nil {
		return err
	}
	return os.Rename(name+".new", name)
}

// FirstRunEnded returns 0 if that is not known. The times of a copy say nothing of the order of its files.
func (g *Generator) FirstRunEnded(dir string) int64 {
	if g.isCopied(dir) {
		return 0
	}
	ended := max(disk.Born(find(dir, g.first)), disk.Born(find(dir, g.firstEnd)))
	if ended == 0 && g.Cache == cmakeCache { // the file system keeps no births, and CMake writes that file only once
		return disk.StatOf(find(dir, g.first)).Modified
	}
	return ended
}

// RanOnce reports whether CMake is known to have made no second run. From 3.24 on, each run renews that directory.
func (g *Generator) RanOnce(dir string) bool {
	began := disk.Born(path.Join(dir, "CMakeFiles/pkgRedirects"))
	return began != 0 && began <= disk.Born(find(dir, g.firstDir)) && !g.isCopied(dir)
}

// MarkCheck links CMake's cache as it is. The first run that replaces the cache thereby dates the link.
func (g *Generator) MarkCheck(dir string) {
	cache, link := path.Join(dir, cmakeCache), path.Join(dir, checkedCache)
	if g.Cache == cmakeCache && disk.StatOf(cache).Inode != disk.StatOf(link).Inode {
		_ = os.Remove(link)
		_ = os.Link(cache, link) // without it, any number of runs is assumed
	}
}

// SinceCheck tells what is known of CMake's cache since MarkCheck, or else since the directory was empty: when it first
// changed, that it has only once, and that no run has followed that change. The last run ended at the given time.
func (g *Generator) SinceCheck(dir string, ended int64) (first int64, changedOnce, ranOnce bool) {
	link, first := disk.StatOf(path.Join(dir, checkedCache)), g.FirstRunEnded(dir)
	if link.Changed <= ended { // or else it was copied, or given another mode
		first = max(first, link.Changed)
	}
	began := disk.Born(path.Join(dir, "CMakeFiles/pkgRedirects")) // see RanOnce
	ranOnce = g.RanOnce(dir) || began != 0 && began < first
	return first, ranOnce || hasChangedOnce(first, began, disk.StatOf(path.Join(dir, cmakeCache)).Modified), ranOnce
}

// hasChangedOnce takes the times of the first change, of the last run's beginning, and of the present cache.
// If all three are one tick of the clock, that may have held two runs.
func hasChangedOnce(first, began, written int64) bool {
	return written < first || written == first && began != first
}

func (g *Generator) isCopied(dir string) bool {
	first := find(dir, g.first)
	return disk.Born(first) > disk.StatOf(first).Modified
}

func glob(dir, pattern string) []string {
	if dir == "" {
		return nil
	}
	names, _ := fs.Glob(os.DirFS(dir), pattern) // a version that is no sound pattern matches nothing
	for i := range names {
		names[i] = path.Join(dir, names[i])
	}
	return names
}

// find returns the first match, or "".
func find(dir, pattern string) string { return cmp.Or(glob(dir, pattern)...) }
