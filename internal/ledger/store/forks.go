package store

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

// forkPrefix begins the name of a directory that holds what is known of another history of the ledger.
// The alarm lasts until an operator takes the directory away.
const forkPrefix = "fork-"

// A forkError fails a store that holds an entry that the group has left behind.
type forkError struct {
	entry  raftlog.Position
	reason string
}

func (e *forkError) Error() string { return e.reason }

// Forks are the other histories that a directory keeps.
type Forks struct {
	disk *disk.Disk
	dirs []string // that hold their evidence
}

// List reads the directory again.
func (f *Forks) List() {
	if names, err := f.disk.FS().List(f.disk.Path("")); err == nil {
		f.dirs = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, forkPrefix) })
		slices.Sort(f.dirs)
	}
}

func forkName(entry raftlog.Position) string {
	return fmt.Sprintf("%s%d-%d", forkPrefix, entry.Term, entry.Index)
}

// Note raises the alarm for an entry of another history, unless it stands.
func (f *Forks) Note(entry raftlog.Position, reason string) (err error) {
	if !slices.Contains(f.dirs, forkName(entry)) {
		_, err = f.note(entry, reason)
	}
	return err
}

// note raises the alarm for an entry of another history, and returns a new directory for the evidence.
func (f *Forks) note(entry raftlog.Position, reason string) (string, error) {
	name := forkName(entry)
	for f.List(); slices.Contains(f.dirs, name); {
		name += "+"
	}
	files, dir := f.disk.FS(), f.disk.Path(name)
	slog.Error("two histories of the ledger have met", "cause", reason, "term", entry.Term, "index", entry.Index, "kept", dir)
	f.dirs = append(f.dirs, name)
	if err := disk.MakeDir(files, dir); err != nil {
		return "", err
	}
	return dir, disk.WriteFile(files, files.PathJoin(dir, "reason"), func(string) ([]byte, error) { return []byte(reason + "\n"), nil })
}

// keep takes in the store that has just been set aside.
func (f *Forks) keep(fork *forkError) error {
	dir, err := f.note(fork.entry, fork.reason)
	if err != nil {
		return err
	}
	return f.disk.KeepAside(dir)
}

// Count returns how many there were at the last look.
func (f *Forks) Count() int { return len(f.dirs) }

// Alarm says that there are some, or is empty.
func (f *Forks) Alarm() string {
	if len(f.dirs) == 0 {
		return ""
	}
	return "two histories of the ledger have met; see " + f.disk.Path(f.dirs[0])
}
