package state

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Record is what the last run of an edge looked at and left, here or on the cluster.
type Record struct {
	Command uint64 // a hash of the command and its surroundings; 0 if it is in doubt
	Remote  bool
	// Compiles says that it ran only a compiler here, so that only the variables which a step gets bear on it.
	Compiles bool
	Entry    step.ID // of the trace, if it is Remote

	Found  disk.Packed[Look]
	Missed disk.Packed[disk.ID]
	Wrote  disk.Packed[Write] // sorted by File
	// Settings are the files of /proc/sys and /sys that it looked at.
	Settings map[string]disk.Signature

	// Here says why the cluster's result for this command was of no use, or is "".
	Here string
	// Unverified says why its outputs could not be checked, or is "". It may then have looked at more.
	Unverified string
	// Wide says that it meets the files of edges which it does not need, so a try must hide all of those.
	Wide bool
	// Keeps says that the edge is an action, so the files that it makes are sources.
	Keeps bool
	// Logged is the time that ninja's log had for the edge. With another, ninja has run it since.
	Logged int64
	// Committed is when the record was made.
	Committed int64
	// Dirs are those for outputs that it makes or changes itself, and so may give a mode of its choice.
	Dirs []string
	// Basis is what its outputs were last found to come from. It is zero unless that was in a view.
	Basis Basis
}

// A Basis has hashes of what a command worked from, without its surroundings.
type Basis struct {
	Declared uint64 // its text, and the inputs in the manifest
	Read     uint64 // those, and all other files of the user's that it read
	At       int64
}

// A Look is at something that was there.
type Look struct {
	File      disk.ID
	Sight     disk.Sight
	Signature disk.Signature
}

// A Write is a change to a file. Both signatures are of its disk.Bytes. Before is disk.Absent if the edge makes the
// file from nothing.
type Write struct {
	File          disk.ID
	Dated         bool   // the edge gave it a time of its own choice, which is then part of what it made
	Varies        bool   // it differed between two runs on the same files
	Kind          uint16 // the S_IFMT bits of a file that it removed
	Before, After disk.Signature
}

// Write returns the change that the edge made to a file, or nil. r may be nil.
func (r *Record) Write(file disk.ID) *Write {
	if r == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(r.Wrote, file, func(w Write, file disk.ID) int { return cmp.Compare(w.File, file) })
	if !found {
		return nil
	}
	return &r.Wrote[i]
}

// SortWrites must follow additions to Wrote.
func (r *Record) SortWrites() {
	slices.SortFunc(r.Wrote, func(a, b Write) int { return cmp.Compare(a.File, b.File) })
}

// Files calls visit with each file that r names.
func (r *Record) Files(visit func(*disk.ID)) {
	for i := range r.Found {
		visit(&r.Found[i].File)
	}
	for i := range r.Missed {
		visit(&r.Missed[i])
	}
	for i := range r.Wrote {
		visit(&r.Wrote[i].File)
	}
}

// A Tool is what a trial run of a program showed.
type Tool struct {
	Record
	Includes, Libraries []string // the directories that a compiler searches unasked
	Objection           string   // why it may not run on the cluster, or ""
}
