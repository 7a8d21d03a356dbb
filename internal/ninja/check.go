package ninja

// An edge is up to date if its record holds: the command is the same, each look would find what it found,
// and each file that it wrote is as it left it. Files that later edges have changed count as they were before.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// maxRuns bounds how often one build runs an edge whose inputs other edges keep changing.
const maxRuns = 3

// shellVariables tell only of the way by which the user's shell came to run this program.
var shellVariables = []string{"_", "OLDPWD", "PWD", "SHLVL"}

// sharingRules rises when results of the cluster that used to be accepted no longer are, so that each edge is judged again.
const sharingRules = 1

// lookRules rises when records of this machine's edges come to hold more, so that each runs again.
const lookRules = 1

// surroundings are hashes of what a command depends on beside files.
type surroundings struct {
	here, remote uint64
	umask        uint32
}

func (b *build) readSurroundings() surroundings {
	umask := unix.Umask(0o022)
	unix.Umask(umask)
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(shellVariables, name)
	})
	slices.Sort(env)
	var system unix.Utsname
	_ = unix.Uname(&system) // it fails only for a bad address
	groups, _ := os.Getgroups()
	boot := disk.Boot()                                   // the machine may have another processor after a start
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // a process may ask for its own
	here := fmt.Appendf(nil, "%d %d %d %d %d %q %q %d %d %d %v %s", step.Behaviour, lookRules, boot, runtime.NumCPU(), priority, env, b.machine.Env["PWD"], umask, os.Geteuid(), os.Getegid(), groups, system)
	for _, resource := range []int{unix.RLIMIT_STACK, unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_FSIZE, unix.RLIMIT_CPU, unix.RLIMIT_CORE, unix.RLIMIT_NOFILE} {
		var limit unix.Rlimit
		_ = unix.Getrlimit(resource, &limit) // likewise
		here = fmt.Append(here, limit)
	}
	variables := maps.Clone(b.machine.Env)
	for _, declaration := range b.declarations {
		for _, name := range declaration.Env {
			variables[name] = fmt.Sprint(os.LookupEnv(name))
		}
	}
	remote := fmt.Appendf(nil, "%d %d %q %q %d %v %v %q", step.Behaviour, sharingRules, variables, os.Getenv("PATH"), umask, b.machine.Objection, b.machine.KeepsLaunchers, b.declarations)
	return surroundings{xxhash.Sum64(here), xxhash.Sum64(remote), uint32(umask)}
}

func (b *build) hashCommand(t *task, remote bool) uint64 {
	around := b.surroundings.here
	if remote {
		around = b.surroundings.remote
	}
	hash := xxhash.NewWithSeed(around)
	for _, text := range append(t.outputNames(), t.command(), t.Rspfile(), t.RspfileContent(), t.Deps(), t.Depfile()) {
		_, _ = hash.WriteString(text + "\x00") // it never fails
	}
	return hash.Sum64()
}

// isDue reports whether a task must run.
func (b *build) isDue(t *task) bool {
	switch _, hadTurn := b.hadTurn[t.name]; {
	case t.isHeld():
		return !hadTurn && t.runs == 0 && b.isAsked(t)
	case !t.mayRunAgain():
		return false
	case t.forced || t.record == nil:
		return true
	case t.runs == 0 && (t.always || b.isVolatile(t) || b.options.Submit.Check && b.jobOf(t) != nil):
		return true
	}
	return !b.holds(t)
}

func (t *task) mayRunAgain() bool {
	return !t.isHeld() && t.runs < maxRuns && (t.runs == 0 || !t.Console())
}

// isVolatile spares an edge whose output is written by a later one, as ninja does.
func (b *build) isVolatile(t *task) bool {
	return t.record != nil && t.record.Volatile != "" && (t.record.Volatile != unwritten || b.lacksOutput(t))
}

func (b *build) lacksOutput(t *task) bool {
	return slices.ContainsFunc(t.outputNames(), func(name string) bool { return !b.files.Stat(b.locate(name)).Exists() })
}

// holds reports whether a task's record does.
func (b *build) holds(t *task) bool { return b.change(t) == "" }

// change says why a task's record does not hold, or is "".
func (b *build) change(t *task) string {
	r := t.record
	switch {
	case r == nil || r.Command == 0:
		return "it has no record of a success"
	case !t.checked && r.Command != b.hashCommand(t, r.Remote):
		return "its command or its environment has changed"
	}
	if id, changed := b.changedLook(t, b.standingLooks(t), t.checked); changed {
		return b.files.Path(id) + " has changed"
	}
	for name, signature := range r.Settings {
		if !t.checked && disk.SignSetting(name) != signature {
			return name + " has changed"
		}
	}
	if i := slices.IndexFunc(r.Wrote, func(w state.Write) bool { return !b.writeHolds(t, w) }); i >= 0 {
		return b.files.Path(r.Wrote[i].File) + " is not as it left it"
	}
	return ""
}

func (b *build) looksHold(t *task, r *state.Record, onlyMade bool) bool {
	_, changed := b.changedLook(t, r, onlyMade)
	return !changed
}

func (b *build) changedLook(t *task, r *state.Record, onlyMade bool) (_ disk.ID, changed bool) {
	for _, look := range r.Found {
		var now disk.Signature
		switch made := len(b.makersOf(look.File)) > 0; {
		case onlyMade && !made:
			continue
		case isBeyondBytes(look):
			if b.holdsBeyondBytes(t, look) {
				continue
			}
			return look.File, true
		case look.Sight == disk.Listed:
			names, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
			now = b.signNames(t, look.File, names)
		case made && (b.isHidden(t, look.File) && !b.files.Stat(look.File).IsDir() && (r.Remote || b.mayHide(look.File)) || look.Sight == disk.Bytes && !r.Remote && b.isDated(look.File)):
			return look.File, true
		case !r.Remote && b.isAbandoned(t, look.File):
			return look.File, true
		case look.Sight == disk.Dated && b.files.Stat(look.File).IsDir() && b.written[look.File]:
			continue
		default:
			now = b.sign(t, look.File, look.Sight)
		}
		if now != look.Signature && b.undoIf(look.File, look.Signature, func(m *task) bool { return b.dependsOn(m, t) && (t.isHeld() || !b.altersSource(m, look.File)) }) != look.Signature {
			return look.File, true
		}
	}
	for _, id := range r.Missed {
		switch {
		case onlyMade && len(b.makersOf(id)) == 0:
		case b.files.Stat(id).Exists():
			if !b.isHidden(t, id) || b.mayBeGenerated(id) {
				return id, true
			}
		case b.files.Stat(b.files.Parent(id)).IsLink():
			return id, true
		}
	}
	return disk.Root, false
}

// isDated reports whether an edge has chosen a file's time.
func (b *build) isDated(id disk.ID) bool {
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.record.Write(id) != nil && m.record.Write(id).Dated })
}

func (b *build) writeHolds(t *task, w state.Write) bool {
	if b.undo(t, w.File, w.After) == w.After || b.sharesDepfile(t) && w.File == b.locate(t.Depfile()) && b.files.Stat(w.File).Exists() {
		return true
	}
	// Edges may share a file outside the project, such as a cache's, in no order.
	now := b.files.Sign(w.File, disk.Bytes)
	return !b.inProject(w.File) && !t.declares(w.File) && (t.runs > 0 || slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool {
		other := m.record.Write(w.File)
		return other != nil && other.After == now
	}))
}

// sharesDepfile reports whether a task has a depfile that stays, and that another edge writes too. Whose it is in the end is left to chance.
func (b *build) sharesDepfile(t *task) bool {
	if t.Edge == nil || t.Deps() != "" || t.Depfile() == "" {
		return false
	}
	id := b.locate(t.Depfile())
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m != t && m.Edge != nil && m.Depfile() == t.Depfile() })
}

// undo takes back the changes that tasks after t have made to a file, until that is as wanted or there are no more.
func (b *build) undo(t *task, id disk.ID, wanted disk.Signature) disk.Signature {
	return b.undoIf(id, wanted, func(m *task) bool { return b.dependsOn(m, t) })
}

func (b *build) undoIf(id disk.ID, wanted disk.Signature, chosen func(*task) bool) disk.Signature {
	if len(b.makersOf(id)) == 0 {
		return disk.Absent
	}
	now := b.files.Sign(id, disk.Bytes)
	if now == wanted {
		return now
	}
	for later := slices.Clone(b.makersOf(id)); now != wanted; {
		i := slices.IndexFunc(later, func(m *task) bool {
			w := m.record.Write(id)
			return w != nil && w.After == now && chosen(m)
		})
		if i < 0 {
			break
		}
		now, later = later[i].record.Write(id).Before, slices.Delete(later, i, i+1)
	}
	return now
}

// signNames returns the signature of a directory's names, without those that t cannot count on finding in a clean build.
func (b *build) signNames(t *task, dir disk.ID, names []string) disk.Signature {
	var text []byte
	tidied := b.tidiedAfter(t, dir)
	for id := range tidied {
		names = append(slices.Clip(names), b.files.Name(id))
	}
	if len(tidied) > 0 {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	for _, name := range names {
		id := b.files.Child(dir, name)
		makers := b.makersOf(id)
		if slices.Contains(bookkeeping, name) || b.isEarlyParent(t, id) || slices.ContainsFunc(makers, func(m *task) bool { return m == t || b.made(m, id) }) &&
			!slices.ContainsFunc(makers, func(m *task) bool { return b.dependsOn(t, m) }) && !b.mayBeGenerated(id) {
			continue
		}
		if kind := cmp.Or(b.files.Stat(id).Mode&unix.S_IFMT, tidied[id]); kind != 0 {
			text = binary.AppendUvarint(append(append(text, name...), 0), uint64(kind))
		}
	}
	return disk.Signature(xxhash.Sum64(text))
}

// tidiedAfter returns the kind of each file that t can count on finding in a directory, and that a later task has removed.
func (b *build) tidiedAfter(t *task, dir disk.ID) (kinds map[disk.ID]uint32) {
	for _, id := range b.tidied[dir] {
		makers := b.makersOf(id)
		if b.files.Stat(id).Exists() || slices.ContainsFunc(makers, func(m *task) bool { return m.leaves(id) }) && !slices.ContainsFunc(makers, func(m *task) bool { return b.dependsOn(t, m) && m.leaves(id) }) {
			continue
		}
		for _, m := range makers {
			if w := m.record.Write(id); w != nil && w.Kind != 0 && w.Before != disk.Absent && b.dependsOn(m, t) {
				if kinds == nil {
					kinds = map[disk.ID]uint32{}
				}
				kinds[id] = uint32(w.Kind)
			}
		}
	}
	return kinds
}

// awaitMakers has a task wait for those that write what its record names, and reports whether any of them is not done.
func (b *build) awaitMakers(t *task) (waits bool) {
	if t.record != nil {
		t.record.Files(func(id *disk.ID) { waits = len(b.makersOf(*id)) > 0 && b.awaitMakersOf(t, *id) || waits })
	}
	return waits
}

// awaitMakersOf adds the dependencies that the manifest lacks for one file.
func (b *build) awaitMakersOf(t *task, id disk.ID) (waits bool) {
	for _, m := range b.makersOf(id) {
		if m == t || !m.planned || m.Console() && m.always || b.dependsOn(t, m) || b.comesLater(m, t) {
			continue
		}
		if own, theirs := t.record.Write(id), m.record.Write(id); own != nil || t.declares(id) {
			// Of two that write one file, the one that found the other's work comes second.
			follows := own != nil && theirs != nil && (own.Before == theirs.After && own.Before != own.After || own.Before == theirs.Before && m.index < t.index)
			if !follows || b.files.Stat(id).IsDir() || !b.inProject(id) {
				continue
			}
		}
		b.follow(t, m)
		waits = waits || m.phase != done
	}
	return waits
}

// rewind reports whether a task needs a file as it was before a later task changed it, or before it did so itself.
// The task that made the file then runs again in the next pass, or else the original is put back. If it cannot, the file is lost.
func (b *build) rewind(t *task, itself bool) (must bool, lost disk.ID) {
	if t.record == nil || t.isHeld() && t.runs > 0 {
		return false, disk.Root
	}
	visit := func(id *disk.ID) {
		makers := b.makersOf(*id)
		if len(makers) == 0 || len(makers) == 1 && makers[0].record.Write(*id) == nil || b.files.Stat(*id).IsDir() {
			return
		}
		now := b.files.Sign(*id, disk.Bytes)
		changed := slices.ContainsFunc(makers, func(m *task) bool {
			w := m.record.Write(*id)
			return w != nil && w.After == now && w.Before != disk.Absent && (m == t && itself || b.dependsOn(m, t)) && !b.keeps(m, *id)
		})
		for _, m := range makers {
			switch w := m.record.Write(*id); {
			case !changed || w == nil || b.keeps(m, *id) || !b.isFirstMaker(m, *id):
			case !b.dependsOn(t, m):
				must = m.runs < maxRuns && (m == t && itself || b.dependsOn(m, t)) && b.restoreOriginal(m, *id) || must
			case itself && t.hasMarked(*id) && b.isMarked(*id) && m.runs == 0 && m.mayRunAgain():
				m.forced, must = true, true
			case w.After == now || !b.inProject(*id) && !m.declares(*id) || b.isCache(*id):
			case m.mayRunAgain():
				m.forced, must = true, true
			default:
				lost = *id
			}
		}
	}
	t.record.Files(visit)
	for _, look := range t.record.Found {
		if look.Sight == disk.Listed {
			for id := range b.tidiedAfter(t, look.File) {
				visit(&id)
			}
		}
	}
	return must, lost
}

func (b *build) isFirstMaker(t *task, id disk.ID) bool {
	return !slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return b.dependsOn(t, m) })
}
