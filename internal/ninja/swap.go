package ninja

// This file has the only way in which Quarry changes a file that ninja would leave alone: an exchange that keeps the
// old one. It needs no recovery, since an edge that has only some of its new files is in doubt like any other.
// Ninja's log gets their time first, and so vouches for them until a record does.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const edited = "it has been edited"

var dyndepWord, dyndepEscape = regexp.MustCompile(`(\$.|[^\s:|$])+`), regexp.MustCompile(`\$(.)`)

// hindrance says why a task's files may not be swapped, or is "".
func (b *build) hindrance(t *task, a *attempt, differing []*state.Write) string {
	for _, w := range differing {
		id, why := w.File, ""
		switch stat := b.files.Stat(id); {
		case !b.files.Within(id, b.dir):
			why = "it is outside the build directory"
		case stat.IsDir() && !b.holdsOnlyOld(t, id) && !t.creates(id),
			stat.Exists() && !stat.IsDir() && !b.isUnedited(t, id):
			why = edited
		case w.Before != disk.Absent && b.isSource(id):
			why = "it is a source"
		case t.Console():
			why = "its edge is in the console pool, and may do otherwise at a terminal"
		case !b.canExchange():
			why = "its file system cannot exchange two files"
		case b.options.Redo && t.ranHere:
		default:
			// Its directory gets a new time too.
			why = cmp.Or(b.harmAfter(id), b.harmAfter(b.files.Parent(id)))
			for _, output := range b.outdatedBy(t, a, id) {
				why = cmp.Or(why, b.harmAfter(output))
			}
		}
		if why != "" {
			return "Quarry cannot replace " + b.files.Path(id) + ": " + why
		}
	}
	return ""
}

// canExchange reports whether the build directory's file system has the call that a swap needs. NFS does not.
func (p *Project) canExchange() bool {
	if p.exchanges == nil {
		one, other := p.temporaryName(), p.temporaryName()
		p.exchanges = new(os.WriteFile(one, nil, 0o600) != nil || os.WriteFile(other, nil, 0o600) != nil || // a swap will say why
			unix.Renameat2(unix.AT_FDCWD, one, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE) == nil)
	}
	return *p.exchanges
}

// outdatedBy returns the outputs that must get a later time if a file is swapped, since that is a depfile which names
// a newer input. With their old times, the edge would be due.
func (b *build) outdatedBy(t *task, a *attempt, id disk.ID) (outputs []disk.ID) {
	if t.Depfile() == "" || t.Restat() || id != b.locate(t.Depfile()) {
		return nil
	}
	var newest int64
	for _, name := range readDepfile(a.staged[id]).Inputs {
		newest = max(newest, b.timeOf(b.inputNamed(name)))
	}
	for _, name := range t.outputNames() {
		if b.statOf(name).Modified < newest {
			outputs = append(outputs, b.locate(name))
		}
	}
	return outputs
}

// harmAfter says how a new file could make an edge run that is neither harmless nor due anyway, or is "". It follows
// all that is made from the file. That must include no dyndep file, since another graph could make any edge due.
func (b *build) harmAfter(id disk.ID) string {
	const runs = " would then run, which ninja would skip"
	if b.readers == nil {
		b.findReaders()
	}
	met, due := map[*task]bool{}, map[*task]bool{}
	for pending := []disk.ID{id}; len(pending) > 0; pending = pending[1:] {
		if other := b.otherManifests().readers[pending[0]]; other != "" {
			return other + runs
		}
		for _, t := range b.readers[pending[0]] {
			if t.Dyndep != nil && b.locate(t.Dyndep.Path) == pending[0] {
				return "with another " + t.Dyndep.Path + ", edges could run that ninja would skip"
			} else if met[t] || b.cleared[t] {
				continue
			}
			spared := t.Phony || b.redatesManifest && b.generators[t.Edge]
			if met[t] = true; !spared && !b.isHarmless(t) && !b.isDueAnyway(t, due) {
				return t.name + runs
			}
			for _, name := range t.outputNames() {
				pending = append(pending, b.locate(name))
			}
		}
	}
	maps.Copy(b.cleared, met)
	return ""
}

// findReaders takes every file that a dyndep file names for an input of each edge that has yet to load that.
func (b *build) findReaders() {
	b.readers = map[disk.ID][]*task{}
	named := map[*manifest.Node][]*input{}
	for _, t := range b.byEdge {
		inputs, _ := b.inputsOf(t)
		if t.Dyndep != nil {
			inputs = append(inputs, b.inputNamed(t.Dyndep.Path))
		}
		if _, read := named[t.Dyndep]; b.awaitsDyndep(t) && !read {
			text, _ := os.ReadFile(b.runner.Path(t.Dyndep.Path)) // without it, the edge has never run
			named[t.Dyndep] = nil
			for _, word := range dyndepWord.FindAllString(string(text), -1) {
				if node := b.graph.Node(dyndepEscape.ReplaceAllString(word, "$1")); node != nil {
					named[t.Dyndep] = append(named[t.Dyndep], b.inputNamed(node.Path))
				}
			}
		}
		for _, in := range append(inputs, named[t.Dyndep]...) {
			if in.maker != nil && b.locate(in.node.Path) != in.file { // it is a link
				b.readers[b.locate(in.node.Path)] = append(b.readers[b.locate(in.node.Path)], t)
			}
			if b.inProject(in.file) {
				b.readers[in.file] = append(b.readers[in.file], t)
			}
		}
	}
}

// isHarmless reports whether a task is understood or declared, and would overwrite only what builds have made.
func (b *build) isHarmless(t *task) bool {
	if b.generators[t.Edge] || b.jobOf(t) == nil && (!b.isPlain(t) || command.HandlesFiles(t.command())) {
		return false
	}
	return !slices.ContainsFunc(t.files(), func(id disk.ID) bool {
		stat := b.files.Stat(id)
		if w := t.record.Write(id); stat.IsRegular() && b.files.Within(id, b.dir) &&
			(w == nil || w.After != b.files.Sign(id, disk.Bytes)) {
			b.atRisk = append(b.atRisk, id)
		}
		return !b.files.Within(id, b.dir) || stat.Exists() && !stat.IsDir() && !b.isUnedited(t, id)
	})
}

// swap puts the files of an attempt in the places of those that differ.
func (b *build) swap(t *task, a *attempt, differing []*state.Write) error {
	before := b.outputTimes(t)
	defer b.files.Rescan()
	if err := b.keepCopies(b.atRisk); err != nil {
		return err
	}
	b.atRisk = nil
	now := time.Unix(0, disk.CoarseNow())
	if err := b.logs.Renew(now, t.outputNames()...); err != nil {
		return err
	}
	var outdated []disk.ID
	for _, w := range differing { // each directory before its files
		outdated = append(outdated, b.outdatedBy(t, a, w.File)...)
		if err := b.exchange(w, a.staged[w.File], now); err != nil {
			return fmt.Errorf("replace %s, a stale file of %s: %w", b.files.Path(w.File), t.name, err)
		}
	}
	b.files.Rescan()
	for _, id := range outdated {
		if err := b.touch(id, now.UnixNano()); err != nil {
			return err
		}
	}
	b.explain(t, "is replaced")
	b.noteOnce("stale files have been replaced, and the old ones are kept in " + b.runner.Path(replacedDir))
	b.log(t, before, local.Run{Deps: a.run.Deps}, true)
	if slices.ContainsFunc(differing, func(w *state.Write) bool { return t.declares(w.File) }) {
		t.undated = b.logs.Started(t.name)
	}
	return b.logs.Renew(now, t.outputNames()...) // also if only undeclared files are new
}

// undateSwaps gives ninja's log its own times back, once saved records vouch for the swaps. With the later ones, ninja
// would overlook a source that gets a time in between.
func (b *build) undateSwaps() error {
	var swapped []*task
	for _, t := range b.tasks {
		if !t.undated.IsZero() && t.undated.Before(b.logs.Started(t.name)) && !b.ranElsewhere(t) {
			t.record.Logged, b.state.Changed, swapped = t.undated.UnixNano(), true, append(swapped, t)
		}
	}
	if swapped == nil {
		return nil
	} else if err := b.state.Save(); err != nil {
		return err
	}
	for _, t := range swapped {
		b.logs.Date(t.undated, t.outputNames()...)
	}
	return nil
}

// swapOutEdits takes away the edited outputs of a task that --redo is about to run, which could else build on them.
// It copies the task's other files that may have an edit, since those may be sources too.
func (b *build) swapOutEdits(t *task) error {
	var edits, others []disk.ID
	for _, id := range t.files() {
		switch stat := b.files.Stat(id); {
		case !stat.Exists() || stat.IsDir() || b.isUnedited(t, id):
		case t.declares(id) && b.made(t, id) && !b.isTracked(id):
			edits = append(edits, id)
		case stat.IsRegular():
			others = append(others, id)
		}
	}
	if len(edits)+len(others) == 0 {
		return nil
	}
	defer b.files.Rescan()
	for _, id := range others {
		name := b.files.Path(id)
		copied, err := b.keepCopy(name)
		if err != nil {
			return err
		}
		b.noteOnce(name + " may have been edited, and is copied to " + copied)
	}
	for _, id := range edits {
		name := b.files.Path(id)
		if err := b.keepMoved(name, name); err != nil {
			return fmt.Errorf("keep %s, an edited file of %s: %w", name, t.name, err)
		}
		b.report.Note(name + " had been edited, and is kept in " + b.keeping.dir)
	}
	return nil
}

// exchange moves the new file to where the old one is to be kept, and then has the two trade places in one call.
func (b *build) exchange(w *state.Write, staged string, now time.Time) error {
	name := b.files.Path(w.File)
	old, made := disk.StatOf(name), disk.StatOf(staged)
	if !made.Exists() && !old.Exists() { // it has gone with its directory
		return nil
	}
	if err := os.MkdirAll(path.Dir(name), 0o777); err != nil {
		return err
	}
	switch {
	case made.IsDir() && old.IsDir():
		return unix.Chmod(name, made.Mode&0o7777)
	case !made.Exists():
		return b.keepMoved(name, name)
	case made.IsDir(): // its files follow
		staged = b.temporaryName()
		if err := errors.Join(os.Mkdir(staged, 0o700), unix.Chmod(staged, made.Mode&0o7777)); err != nil {
			return err
		}
	case made.IsRegular() && !w.Dated:
		if err := os.Chtimes(staged, now, now); err != nil {
			return err
		}
	}
	if giveTo(cmp.Or(old, b.files.Stat(b.dir)), staged); !old.Exists() {
		return unix.Renameat2(unix.AT_FDCWD, staged, unix.AT_FDCWD, name, unix.RENAME_NOREPLACE)
	}
	kept, err := b.placeToKeep(name, name)
	if err == nil {
		err = unix.Renameat2(unix.AT_FDCWD, staged, unix.AT_FDCWD, kept, unix.RENAME_NOREPLACE)
	}
	if err != nil {
		return err
	}
	defer b.disguise(kept, name)
	return unix.Renameat2(unix.AT_FDCWD, kept, unix.AT_FDCWD, name, unix.RENAME_EXCHANGE)
}

// giveTo gives a file of root's to the owner of another, as after "sudo quarry ninja install" in a user's directory.
// It spares one that would lend its owner's rights.
func giveTo(owner disk.Stat, name string) {
	now := disk.StatOf(name)
	if os.Geteuid() == 0 && owner.User != 0 && now.User == 0 && (now.IsDir() || now.Mode&0o6000 == 0) {
		_ = os.Lchown(name, int(owner.User), int(owner.Group)) // the file system may have no such user
	}
}

// move renames a file of the cluster's into the place of one that ninja would replace too, also on another disk.
func move(from, to string) error {
	err := os.Rename(from, to)
	if !errors.Is(err, unix.EXDEV) {
		return err
	}
	via := path.Join(path.Dir(to), state.Dir+"-"+path.Base(from))
	if target, err := os.Readlink(from); err == nil {
		return errors.Join(os.Symlink(target, via), os.Rename(via, to))
	}
	if err := copyFile(from, via, disk.StatOf(from).Mode); err != nil {
		return errors.Join(err, os.Remove(via))
	}
	return os.Rename(via, to)
}

func copyFile(from, to string, mode uint32) error {
	source, err := disk.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, os.FileMode(mode).Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}
