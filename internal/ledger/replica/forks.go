package replica

import (
	"errors"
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

const leftBehind = "this scheduler applied an entry that the leader lacks"

// A forkError stops a replica whose store holds an entry that the group has left behind.
type forkError struct {
	entry  raftlog.Position
	reason string
}

func (e *forkError) Error() string { return e.reason }

// giveUp has the next Flush keep this store as a fork, and start again with an empty one.
func (r *Replica) giveUp(entry raftlog.Position, reason string) { r.fail(&forkError{entry, reason}) }

type forks struct {
	disk *disk.Disk
	dirs []string
}

// list reads the directory again.
func (f *forks) list() {
	if names, err := f.disk.FS().List(f.disk.Path("")); err == nil {
		f.dirs = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, forkPrefix) })
		slices.Sort(f.dirs)
	}
}

func forkName(entry raftlog.Position) string {
	return fmt.Sprintf("%s%d-%d", forkPrefix, entry.Term, entry.Index)
}

// noteOnce raises the alarm for an entry of another history, unless it stands.
func (f *forks) noteOnce(entry raftlog.Position, reason string) (err error) {
	if !slices.Contains(f.dirs, forkName(entry)) {
		_, err = f.note(entry, reason)
	}
	return err
}

// note raises the alarm for an entry of another history, and returns a new directory for the evidence.
func (f *forks) note(entry raftlog.Position, reason string) (string, error) {
	name := forkName(entry)
	for f.list(); slices.Contains(f.dirs, name); {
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
func (f *forks) keep(fork *forkError) error {
	dir, err := f.note(fork.entry, fork.reason)
	if err != nil {
		return err
	}
	return f.disk.KeepAside(dir)
}

func (f *forks) alarm() string {
	if len(f.dirs) == 0 {
		return ""
	}
	return "two histories of the ledger have met; see " + f.disk.Path(f.dirs[0])
}

func asFork(err error) *forkError {
	fork, _ := errors.AsType[*forkError](err)
	return fork
}
