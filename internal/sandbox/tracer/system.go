package tracer

import (
	"strings"

	"golang.org/x/sys/unix"
)

// mostEntries bounds a System to a few MiB.
const mostEntries = 1 << 14

// A System remembers what traces have found in a root that never changes. It serves one at a time.
type System struct {
	root         int
	entries      map[string]entry
	interpreters map[string][]byte
}

// An entry is what the system holds at one path.
type entry struct {
	exists bool
	target string // if it is a link
}

// NewSystem takes over the descriptor of a root. -1 is the caller's own.
func NewSystem(root int) *System {
	return &System{root, map[string]entry{}, map[string][]byte{}}
}

// Close closes the root.
func (s *System) Close() { _ = unix.Close(s.root) }

// isFixed leaves out the parts of a root that each step changes.
func isFixed(path string) bool {
	return !strings.HasPrefix(path, "/proc/") && !strings.HasPrefix(path, "/dev/pts/")
}

func (t *trace) entry(name string) entry {
	s := t.System
	found, known := s.entries[name]
	if known {
		return found
	}
	path := name
	if s.root >= 0 {
		path = name[1:]
	}
	switch n, err := unix.Readlinkat(s.root, path, t.target[:]); err {
	case nil:
		found = entry{exists: true, target: string(t.target[:n])}
	case unix.EINVAL:
		found = entry{exists: true}
	case unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.ENAMETOOLONG:
	default:
		t.doubt("a system path could not be examined: " + err.Error())
		return found
	}
	if len(s.entries) == mostEntries {
		clear(s.entries)
	}
	if isFixed(name) {
		s.entries[name] = found
	}
	return found
}
