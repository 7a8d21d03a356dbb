// Package filetree moves content between the disk and its Merkle form.
//
// Content keeps bytes, names, the owner's executable bit, links and empty
// directories, and nothing else.
package filetree

import (
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git"
)

// Options say how a Scanner reads the disk.
type Options struct {
	// HeedGit leaves out of directories what git ignores and does not track, and every entry called .git, as the
	// client does. So it does with the scratch directories of writers, alive or killed.
	HeedGit bool
	// Stats, if set, spares the reading of files that have not changed since an earlier scan.
	Stats *StatCache
	// Hashed, if set, is told of all directories, some at a time. Readers call it, one at a time.
	Hashed func([]*content.Directory)
}

// A Scanner hashes files and directories in parallel. It implements seal.Files,
// and takes one call at a time. It reads each directory once and remembers
// the outcome, errors too, so it serves one submission.
//
// A file that changes or vanishes while it is read is a *content.ChangedError. After an error that wraps a
// *git.UnreadableError, or the end of a context, the Scanner is of no more use.
type Scanner struct {
	bundle  *content.Bundle
	options Options
	files   catalog

	// Only while no reader is at work.
	checkouts git.Checkouts
	leftOut   []string
	namedTop  string // of the checkouts, for readers to see

	ids map[FileID]bool // of the directories that have been read; also while gathering

	// Readers share no lock that they take for each directory. One that waits gives up its thread, which takes longer
	// than a directory does, so they would soon all stand in line. See journal/scanning.md.
	scans     sync.Map             // from a scanKey to its *scan
	finished  atomic.Pointer[scan] // the last of those that are not yet in the bundle
	untold    atomic.Int64         // about how many entries they have
	gathering sync.Mutex           // which nobody waits for

	mu        sync.Mutex
	questions questions
}

// A FileID is the same for every name of a file. The zero one is of no file.
type FileID struct{ Device, Inode uint64 }

// Directories tells which directories have been read whole, by whatever name or mount.
func (s *Scanner) Directories() map[FileID]bool { return s.ids }

// NewScanner returns a Scanner that adds what it finds to bundle.
func NewScanner(bundle *content.Bundle, options Options) *Scanner {
	s := &Scanner{bundle: bundle, options: options, ids: map[FileID]bool{}}
	s.files.listed = map[content.Digest]slot{}
	bundle.Offer(&s.files)
	return s
}
