package ninja

// Destroy nothing that may be the user's. Every removal, replacement and move of a file that is not Quarry's own goes through take.

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// A right is the most that may be done with a file.
type right uint8

const (
	leave   right = iota
	borrow        // it may be set aside, and must never be lost
	dispose       // it may be removed or replaced
)

// A fate is what is to become of a file.
type fate uint8

const (
	removed  fate = iota
	replaced      // by the caller
	setAside      // until the caller puts it back
	copied        // likewise, but it stays in place too, for an edge to change
	onTrial       // aside until the generator has run
)

// A ground is why a file may be taken.
type ground uint8

const (
	byItsOrigin ground = iota
	asNinjaWould
	toUndoARun  // which was seen to create it, or to change it once it had been copied
	justWritten // by a command of this build, or about to be; it is only borrowed
)

var errMayBeUsers = errors.New("it may be yours")

// take clears a path if it may, and writes that down first. A file that can only be borrowed is set aside, whatever its fate.
func (b *build) take(id disk.ID, fate fate, ground ground) (in intent, err error) {
	name, right, shelf := b.files.Path(id), dispose, &b.shelf
	switch ground {
	case byItsOrigin:
		right = b.rightTo(id)
	case justWritten:
		right = borrow
	}
	if right == leave {
		return intent{}, fmt.Errorf("%s must stay: %w", name, errMayBeUsers)
	}
	if fate == onTrial {
		shelf = &b.trial
	}
	if in = (intent{precious: right == borrow, origin: b.relative(name)}); in.precious || fate >= setAside {
		in.aside = shelf.newName()
	}
	switch err = shelf.note(in); {
	case err != nil:
	case fate == copied:
		err = copyFile(name, shelf.newName(), in.aside)
	case in.aside != "":
		err = moveDespiteModes(name, in.aside)
		b.files.Rescan()
	case fate == removed && ground == toUndoARun:
		err = removeDespiteMode(name)
		b.files.Refresh(id)
	case fate == removed:
		err = os.Remove(name)
		b.files.Refresh(id)
	}
	if err == nil && in.precious && fate < copied {
		b.aside[id] = in
	}
	return in, err
}

// rightTo gives a directory the least right of all that it holds.
func (b *build) rightTo(id disk.ID) right {
	isDir, makers := b.files.Stat(id).IsDir(), b.makersOf(id)
	most := leave
	switch {
	case b.isInGit(id) || b.isTracked(id):
		return leave
	case isDir && (len(makers) == 0 || b.isScratch(id)), slices.ContainsFunc(makers, func(m *task) bool {
		return b.originOf(m, id) == built && (b.files.Within(id, b.dir) || b.isDeclared(m, id))
	}):
		most = dispose
	case b.isScratch(id):
		most = borrow
	}
	if !isDir || most == leave {
		return most
	}
	names, err := disk.ReadNames(b.files.Path(id))
	if err != nil {
		return leave
	}
	for _, name := range names {
		most = min(most, b.rightTo(b.files.Child(id, name)))
	}
	return most
}

// isDeclared also knows the outputs of edges that are gone.
func (b *build) isDeclared(m *task, id disk.ID) bool {
	if m.Edge != nil {
		return m.declares(id) && (b.inProject(id) || !b.files.Stat(id).IsDir())
	}
	name := b.files.Path(id)
	return !m.isUnknown() && b.locate(m.name) == id || !b.logs.Ended(name).IsZero() || !b.logs.Ended(b.relative(name)).IsZero()
}

// remove leaves a directory that is not empty, and a file that it cannot take, for the edge to deal with.
func (b *build) remove(id disk.ID) {
	if b.files.Stat(id).Exists() && !b.holdsAny(id) {
		_, _ = b.take(id, removed, byItsOrigin)
	}
}

func (b *build) holdsAny(id disk.ID) bool {
	if !b.files.Stat(id).IsDir() {
		return false
	}
	names, _ := disk.ReadNames(b.files.Path(id)) // its removal will fail
	return len(names) > 0
}
