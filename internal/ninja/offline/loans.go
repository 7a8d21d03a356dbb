package offline

// This file lends an edge or a test what earlier edges have added to ~/.cache. That seldom repeats, so it comes from their
// companions, and never enters the borrower's own layer.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// A loan is what one edge has done to the entries of ~/.cache that its layer leaves out.
type loan struct {
	Changes []Change `json:",omitempty"`
	// Unsure says that the files may not go with the edge's outputs, since its two runs differed.
	Unsure bool `json:",omitempty"`
	// Named says that the command names ~/.cache, so these are the project's files, and no tool's own.
	Named bool `json:",omitempty"`
}

// isDisposable reports whether an entry of ~/.cache is known to change no result. Go's has no tag that says so.
func isDisposable(entry Path) bool {
	return entry == CachesDir+"/go-build" || lookAt(string(entry)+"/CACHEDIR.TAG") != nil
}

// entryOf returns the entry of ~/.cache that has a path.
func entryOf(path Path) Path {
	name, _, _ := strings.Cut(strings.TrimPrefix(string(path), CachesDir+"/"), "/")
	return Path(CachesDir + "/" + name)
}

// A borrowing is the loans of an edge's ancestors, in place.
type borrowing struct {
	entries map[Path]bool // those that they touch; true if only they have it
	traps   traps
	before  survey
}

// traps are links in the place of the entries that are in doubt, each with the reason.
type traps map[string]string

// borrow comes before replay, which gives the files their modes and times.
func (p *Plan) borrow(edge int) (*borrowing, error) {
	b := &borrowing{entries: map[Path]bool{}, traps: traps{}}
	lenders, named := map[Path]int{}, map[Path]bool{}
	err := p.eachCompanion(edge, func(i int, noted companionNotes) error {
		if len(noted.Loan.Changes) == 0 {
			return nil
		}
		name, ancestors := p.Edges[i].Name, p.ancestors(i)
		for _, change := range noted.Loan.Changes {
			entry, copied := entryOf(change.Path), filepath.Join(PartsDir, companionsDir, Key(name), string(change.Path))
			b.entries[entry] = b.entries[entry] || lookAt(string(entry)) == nil
			named[entry] = named[entry] || noted.Loan.Named
			switch other, wasLent := lenders[change.Path]; {
			case b.traps[string(entry)] != "":
			case noted.Loan.Unsure:
				b.traps[string(entry)] = fmt.Sprintf("the command uses %s, which %s writes, and that edge does not repeat; %s",
					entry, name, RunTogether)
			case wasLent && !ancestors[other] && !change.isInPlace():
				b.traps[string(entry)] = fmt.Sprintf("the command uses %s, where %s and %s both change %s in no order; %s",
					entry, p.Edges[other].Name, name, change.Path, RunTogether)
			default:
				lenders[change.Path] = i
				if err := change.carry(copied, string(change.Path)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	for entry := range b.traps {
		if !named[Path(entry)] { // a tool does without
			delete(b.traps, entry)
		}
		if b.entries[Path(entry)] {
			err = errors.Join(err, os.RemoveAll(entry))
		}
	}
	return b, cmp.Or(b.traps.set(), err)
}

// borrowForTests puts the loans of all edges among the parts, from which each test's /tmp is filled.
func (p *Plan) borrowForTests(past history) (traps, error) {
	b, err := p.withLast().borrow(len(p.Edges))
	if err != nil {
		return nil, err
	}
	lent := history{}
	for path, change := range past {
		if step.Within(string(path), CachesDir) {
			lent[path] = change
		}
	}
	if err := lent.replay(nil); err != nil { // for the modes
		return nil, err
	}
	return b.traps, keepTemp(PartsDir, cacheEntries(func(entry Path) bool {
		_, isLent := b.entries[entry]
		return isLent && b.traps[string(entry)] == ""
	}))
}

func (t traps) set() error {
	for _, entry := range slices.Sorted(maps.Keys(t)) {
		if errors.Join(os.MkdirAll(CachesDir, 0o777), os.Symlink("/in doubt", entry), watch(Path(entry))) != nil {
			return errors.New(t[entry])
		}
	}
	return nil
}

// around fails if run uses an entry that is in doubt. That goes before run's own error, which it may have caused.
func (t traps) around(run func() error) error {
	err := run()
	for _, entry := range slices.Sorted(maps.Keys(t)) {
		if wasUsed(Path(entry)) {
			return errors.New(t[entry])
		}
	}
	return err
}

// isInPlace reports whether a change is sure to leave its path as it is. Equal bytes may have been added twice.
func (c Change) isInPlace() bool {
	now := lookAt(string(c.Path))
	if now == nil || c.Removed {
		return now == nil && c.Removed
	}
	return now.Mode().Type() == c.Mode.Type() && (now.IsDir() || isLock(c.Path, now) && !c.Written)
}

// carry makes a path as the change has left another.
func (c Change) carry(from, to string) error {
	if now := lookAt(to); now != nil && now.IsDir() && c.Mode.IsDir() {
		return nil
	} else if now != nil {
		if err := os.RemoveAll(to); err != nil {
			return err
		}
	}
	if c.Removed {
		return nil
	} else if c.Mode.IsDir() {
		return os.MkdirAll(to, 0o777)
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
		return err
	} else if !c.Mode.IsRegular() {
		return os.Symlink(contentOf(Path(from)), to)
	}
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return create(to, 0o644, file)
}

func (l loan) copyTo(dir string) (err error) {
	for _, change := range l.Changes {
		err = errors.Join(err, change.carry(string(change.Path), filepath.Join(dir, string(change.Path))))
	}
	return err
}

// around runs an edge that may lend in its turn.
func (b *borrowing) around(run func() error) (err error) {
	if b.before, err = takeSurvey(cacheEntries(func(entry Path) bool { return b.entries[entry] }), everything); err != nil {
		return err
	} else if err := b.before.awaitTick(); err != nil {
		return err
	}
	return b.traps.around(run)
}

func cacheEntries(wanted func(Path) bool) []string {
	entries, _ := listTemp(wanted) // the edge's own survey reports any error
	return slices.DeleteFunc(entries, func(entry string) bool { return filepath.Dir(entry) != CachesDir })
}

// lend follows around.
func (b *borrowing) lend(isKept func(Path) bool, times clock) (l loan) {
	after := survey{}
	for _, entry := range cacheEntries(func(entry Path) bool { return !isKept(entry) && !isDisposable(entry) }) {
		l.Unsure = after.add(Path(entry), everything) != nil || l.Unsure
	}
	for _, path := range after.differences(b.before) {
		if now, exists := after[path]; !exists {
			l.Changes = append(l.Changes, Change{Path: path, Removed: true})
		} else if now.kind&^(fs.ModeDir|fs.ModeSymlink) == 0 {
			change := Change{Path: path, Mode: now.info.Mode(), Written: !isLock(path, now.info)}
			times.read(&change, now.info.ModTime())
			l.Changes = append(l.Changes, change)
		}
	}
	return l
}

// outcomeKey stands for the names and bytes of what a run has changed.
func outcomeKey(changes []Change) string {
	var text []byte
	for _, change := range changes {
		text = fmt.Appendln(text, change.Path, contentOf(change.Path))
	}
	return Key(string(text))
}
