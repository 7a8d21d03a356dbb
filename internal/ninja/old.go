package ninja

// This file says which files an edge would not find in a clean build. They stay on the disk: only a try goes without.

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const (
	bytecodeDir = "__pycache__"
	// javaCounters begins the name of the directory in which each JVM keeps a file, and opens those of all others.
	javaCounters = "hsperfdata_"
)

var (
	// bookkeeping names what the build tools keep for themselves in a build directory.
	bookkeeping = []string{state.Dir, logs.CommandsFile, logs.DepsFile, ".ninja_lock"}
	// cacheNames are those of what tools keep for themselves, and write again whenever they see fit.
	cacheNames = append([]string{bytecodeDir, ".ccache"}, bookkeeping...)
)

// comesLater reports whether a clean build runs m only after t, or never.
func (b *build) comesLater(m, t *task) bool {
	if m == t || b.dependsOn(t, m) {
		return false
	}
	// Either order would do for a link and a compile, and a program may share its name with a header such as <version>.
	return !m.planned || b.dependsOn(m, t) ||
		b.jobOf(m) != nil && m.job.Links() && b.jobOf(t) != nil && !t.job.Links() && t.job.Compiles()
}

// isOld reports whether a file is there from an earlier run of t, or of an edge that a clean build runs later or never.
func (b *build) isOld(t *task, id disk.ID) bool {
	makers := b.makersOf(id)
	if len(makers) == 0 {
		return b.parents[id] && b.files.Stat(id).IsDir() && b.isEarlyParent(t, id)
	}
	earlier := func(m *task) bool { return b.dependsOn(t, m) && (m.declares(id) || m.leaves(id)) }
	later := func(m *task) bool { return (m == t || b.comesLater(m, t)) && b.made(m, id) }
	if slices.ContainsFunc(makers, earlier) || !slices.ContainsFunc(makers, later) {
		return false
	}
	return !b.files.Stat(id).IsDir() || b.holdsOnlyOld(t, id)
}

// isLeftover is isOld for the files of other edges.
func (b *build) isLeftover(t *task, id disk.ID) bool { return b.isOld(t, id) && !t.creates(id) }

// isGone reports whether a file comes only from edges that no manifest has any more.
func (b *build) isGone(id disk.ID) bool {
	return b.files.Stat(id).IsRegular() && len(b.makersOf(id)) > 0 &&
		!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.Edge != nil || m.foreign })
}

// isEarlyParent reports whether a directory is there only for old files. Ninja makes it when their turn comes.
func (b *build) isEarlyParent(t *task, dir disk.ID) bool {
	if !t.planned || b.isPlain(t) || !b.isScratch(dir) || b.mayBeGenerated(dir) {
		return false
	}
	// Most that a command meets hold one of its inputs, and need not be listed.
	holds := func(input *manifest.Node) bool {
		id := b.locate(input.Path)
		return b.files.Within(id, dir) && b.files.Stat(id).Exists()
	}
	return !slices.ContainsFunc(t.AllInputs(), holds) && b.holdsOnlyOld(t, dir)
}

func (b *build) holdsOnlyOld(t *task, dir disk.ID) bool {
	prepared := slices.Clone(t.outputs) // ninja makes their directories for it
	if t.Edge != nil && t.Depfile() != "" {
		prepared = append(prepared, b.locate(t.Depfile()))
	}
	if slices.ContainsFunc(prepared, func(id disk.ID) bool { return id != dir && b.files.Within(id, dir) }) &&
		!t.declares(dir) {
		return false
	}
	names, err := disk.ReadNames(b.files.Path(dir))
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return !slices.Contains(cacheNames, name) && !b.isOld(t, b.files.Child(dir, name))
	})
}

// made reports whether a file is there because of m, and is no source.
func (b *build) made(m *task, id disk.ID) bool {
	switch stat := b.files.Stat(id); {
	case !stat.Exists():
		return false
	case m.Edge != nil && m.declares(id) && b.isScratch(id):
		return m.creates(id) && (m.record != nil || b.logs.Has(m.name)) &&
			b.state.Generator.Write(id) == nil
	default:
		return m.creates(id) && (stat.IsDir() || b.isUnedited(m, id))
	}
}

// isUnedited reports whether a file is as m, another edge or the generator left it. One that git tracks among the
// sources never is.
func (b *build) isUnedited(m *task, id disk.ID) bool {
	now := b.files.Sign(id, disk.Bytes)
	asLeft := func(m *task) bool {
		if w := m.record.Write(id); w != nil && w.After == now {
			return true
		}
		// Of a run by ninja, only the time is known.
		from, to := b.logs.Span(m.name)
		stat := b.files.Stat(id)
		return b.ranElsewhere(m) && !to.IsZero() && stat.Modified <= to.UnixNano() &&
			(m.declares(id) || b.isScratch(id) && stat.Changed >= from.UnixNano())
	}
	if made := b.state.Generator; made.Write(id) != nil && made.Command != 0 && b.isScratch(id) &&
		!m.declares(id) && made.Write(id).After == now {
		return true
	}
	return (asLeft(m) || slices.ContainsFunc(b.makersOf(id), asLeft)) && !b.isTracked(id)
}

// ranElsewhere reports whether ninja's log tells of another run than a task's record does.
func (b *build) ranElsewhere(t *task) bool {
	return t.record == nil || t.record.Logged != b.logs.Started(t.name).UnixNano()
}

// isTracked counts only the repositories that hold the build directory, or lie outside it. Any other is an edge's
// clone. If git cannot tell, all files among the sources are tracked.
func (b *build) isTracked(id disk.ID) bool {
	top, err := b.index.Tracker(context.Background(), b.files.Path(id))
	if err != nil && !b.isScratch(id) {
		b.noteOnce("warning: " + err.Error() + "; every file there counts as tracked")
		return true
	}
	return top != "" && (!b.isScratch(id) || !strings.HasPrefix(top, b.runner.Dir+"/"))
}

// isSource reports whether a fresh build directory would find a file as it is, although edges may have changed it.
func (b *build) isSource(id disk.ID) bool {
	return !b.isScratch(id) && !slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.creates(id) })
}

// isSettled reports whether a file is a source, or comes from tasks that are done.
func (b *build) isSettled(id disk.ID) bool {
	makers := b.makersOf(id)
	return slices.ContainsFunc(makers, func(m *task) bool { return m.phase == done && m.leaves(id) }) ||
		!slices.ContainsFunc(makers, func(m *task) bool { return m.phase != done && b.made(m, id) })
}

// oldFiles returns what a try of t must not see. Unless it is wide, those of other edges in the manifest are left out,
// since they are many and few commands meet them.
func (b *build) oldFiles(t *task, wide bool) (old []string) {
	candidates := map[disk.ID]bool{}
	add := func(m *task) {
		for _, id := range m.files() {
			candidates[id] = true
		}
	}
	add(t)
	for _, m := range b.gone {
		add(m)
	}
	if wide {
		for _, m := range b.byEdge {
			add(m)
		}
		maps.Copy(candidates, b.parents)
	}
	for id := range candidates {
		if b.isOld(t, id) {
			old = append(old, b.files.Path(id))
		}
	}
	slices.Sort(old)
	return append(old, b.runner.Path(state.Dir))
}

func (b *build) inProject(id disk.ID) bool {
	return slices.ContainsFunc(b.mounts, func(mount disk.ID) bool { return b.files.Within(id, mount) })
}

// isScratch reports whether a file lies in a separate build directory.
func (b *build) isScratch(id disk.ID) bool { return b.layout.Separate && b.files.Within(id, b.dir) }

// isCache reports whether a file is one that tools keep for themselves. No edge makes it an output by writing it.
func (b *build) isCache(id disk.ID) bool {
	return !b.inProject(id) && isShared(b.files.Path(b.files.Parent(id))) || b.isToolsOwn(id) ||
		b.isBelow(id, func(dir disk.ID) bool { return b.files.Name(dir) == ".cache" && !b.inProject(dir) })
}

// isToolsOwn reports whether a file is in a directory whose entries are known to change no result.
func (b *build) isToolsOwn(id disk.ID) bool {
	return b.isBelow(id, func(dir disk.ID) bool {
		name := b.files.Name(dir)
		return slices.Contains(cacheNames, name) || strings.HasPrefix(name, javaCounters) && !b.inProject(dir)
	})
}

// isBelow asks about a file and its parents, but for those that hold the build directory or the checkout.
func (b *build) isBelow(id disk.ID, is func(disk.ID) bool) bool {
	for ; !b.files.Within(b.dir, id) && !b.files.Within(b.checkout, id); id = b.files.Parent(id) {
		if is(id) {
			return true
		}
	}
	return false
}

// isProduct reports whether a file counts among what t makes, if t writes it.
func (b *build) isProduct(t *task, id disk.ID) bool {
	if t.declares(id) {
		return true
	}
	return b.inProject(id) && !b.isCache(id) && !b.isTransient(t, id) &&
		(b.isScratch(id) || !layout.IsGits(b.files.Path(id)))
}

// isTransient reports whether a file is one that ninja removes after t's command.
func (b *build) isTransient(t *task, id disk.ID) bool {
	return t.Rspfile() != "" && id == b.locate(t.Rspfile()) ||
		t.Deps() != "" && t.Depfile() != "" && id == b.locate(t.Depfile())
}

// isShared reports whether a directory is one in which all programs' files come and go.
func isShared(dir string) bool {
	return slices.Contains([]string{"/tmp", "/var/tmp", "/dev/shm", os.TempDir()}, dir)
}
