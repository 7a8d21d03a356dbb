package ninja

// This file makes the directories that outputs go in, and keeps their modes in step with the umask.

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// makeParents makes the directories that a task's outputs go in, before any edge can find them absent.
// It leaves alone one that is an output itself, or lies in one: that edge expects to make it.
func (b *build) makeParents(t *task) {
	outputs := t.outputs
	if t.Deps() != "" && t.Depfile() != "" {
		outputs = append(slices.Clip(outputs), b.locate(t.Depfile()))
	}
	for _, output := range outputs {
		var absent []disk.ID
		for dir := b.files.Parent(output); !b.files.Stat(dir).IsDir(); dir = b.files.Parent(dir) {
			if absent = append(absent, dir); slices.ContainsFunc(b.makersOf(dir), func(m *task) bool { return m.Edge != nil && m.declares(dir) }) {
				absent = absent[:0]
			}
		}
		for _, dir := range slices.Backward(absent) {
			b.removeDead(dir)
			err := os.Mkdir(b.files.Path(dir), 0o777) // the edge will say what is wrong
			if b.files.Refresh(dir); err == nil {
				b.noteParent(dir)
			}
		}
		b.renewModes(b.files.Parent(output))
	}
}

// renewModes gives the directories that an earlier build made for outputs the mode that they would get now.
func (b *build) renewModes(dir disk.ID) {
	for ; dir != b.dir && dir != disk.Root && b.machine.Objection == nil; dir = b.files.Parent(dir) {
		stat := b.files.Stat(dir)
		if mode := stat.Mode&0o7000 | 0o777&^b.surroundings.umask; stat.IsDir() && stat.Mode&0o7777 != mode && len(b.makersOf(dir)) == 0 && b.isOwnParent(dir) {
			_ = unix.Chmod(b.files.Path(dir), mode) // it is another user's
			b.files.Refresh(dir)
			b.noteParent(dir)
		}
	}
}

// noteParent remembers a directory that the build has made, where its age cannot tell it from one of the user's.
func (b *build) noteParent(dir disk.ID) {
	if !b.isScratch(dir) && b.inProject(dir) {
		b.state.Parents[b.relative(b.files.Path(dir))], b.state.Changed = b.asParent(dir), true
	}
}

func (b *build) asParent(dir disk.ID) state.Parent {
	return state.Parent{Born: disk.Born(b.files.Path(dir)), Mode: b.files.Stat(dir).Mode}
}

// isOwnParent reports whether a directory is there only for outputs. Among the sources, one becomes the user's once it has
// a file or a mode of theirs.
func (b *build) isOwnParent(dir disk.ID) bool {
	if b.isScratch(dir) {
		return disk.Born(b.files.Path(dir)) >= b.began()
	}
	name := b.relative(b.files.Path(dir))
	left, known := b.state.Parents[name]
	if !known {
		return false
	}
	names, err := disk.ReadNames(b.files.Path(dir))
	if err != nil || left != b.asParent(dir) || slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		return b.isTracked(id) || len(b.makersOf(id)) == 0 && !b.isOwnParent(id)
	}) {
		delete(b.state.Parents, name)
		b.state.Changed = true
		return false
	}
	return true
}
