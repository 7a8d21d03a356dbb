// Package filetree moves content between the disk and its Merkle form.
//
// Content keeps bytes, names, the owner's executable bit, links and empty
// directories, and nothing else.
package filetree

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// Options say how a Scanner reads the disk.
type Options struct {
	// SkipGit leaves every entry called .git out of directories, as the client does. So it does with the
	// scratch directories of writers, alive or killed.
	SkipGit bool
	// Stats, if set, spares the reading of files that have not changed since an earlier scan.
	Stats *StatCache
}

// A Scanner hashes files and directories in parallel. It implements seal.Files,
// and takes one call at a time. It reads each directory once and remembers
// the outcome, errors too, so it serves one submission.
//
// A file that changes or vanishes while it is read is a *content.ChangedError.
type Scanner struct {
	bundle  *content.Bundle
	options Options
	files   catalog

	mu    sync.Mutex
	scans map[location]*scan
	ids   map[FileID]bool // of those directories
}

// A FileID is the same for every name of a file. The zero one is of no file.
type FileID struct{ Device, Inode uint64 }

// Directories tells which directories have been read whole, by whatever name or mount.
func (s *Scanner) Directories() map[FileID]bool { return s.ids }

// NewScanner returns a Scanner that adds what it finds to bundle.
func NewScanner(bundle *content.Bundle, options Options) *Scanner {
	s := &Scanner{bundle: bundle, options: options, scans: map[location]*scan{}, ids: map[FileID]bool{}}
	s.files.listed = map[content.Digest]slot{}
	bundle.Offer(&s.files)
	return s
}
