package state

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Record is what the last run of an edge looked at and left, here or on the cluster.
type Record struct {
	Command uint64 // a hash of the command and its surroundings; 0 if it failed
	Remote  bool
	Entry   step.ID // of the trace, if it is Remote

	Found  disk.Packed[Look]
	Missed disk.Packed[disk.ID]
	Wrote  disk.Packed[Write] // sorted by File
	// Settings are the files of /proc/sys and /sys that it looked at.
	Settings map[string]disk.Signature
	// Deps are what its depfile named, as indexes into State.Spellings.
	Deps disk.Packed[uint32]

	// Volatile says why it must run in every build, or is "".
	Volatile string
	// Afresh says that it may find no file of its last run, even if nothing has changed since.
	Afresh bool
	// Here says why the cluster's result for this command was of no use, or is "".
	Here string
	// Privileged says that it runs a program which gains rights only when it is not observed.
	Privileged bool

	// Held says why it runs only when ninja would, or is "".
	Held string
	// Keeps says that the files which it wrote are sources.
	Keeps bool
	// Stamp is the time that ninja had for its outputs when this was last found right, or when a build last refused to run it.
	Stamp   int64
	Refused bool
	// Old says that an earlier release wrote this. Those did not judge Held or Keeps.
	Old bool
}

// A Look is at something that was there.
type Look struct {
	File      disk.ID
	Sight     disk.Sight
	Signature disk.Signature
}

// A Write is a change to a file. Both signatures are of its disk.Bytes.
type Write struct {
	File          disk.ID
	Dated         bool   // the edge gave it a time of its own choice, which is then part of what it made
	Unsure        bool   // nobody saw the edge create it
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
