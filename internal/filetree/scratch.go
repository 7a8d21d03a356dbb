package filetree

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// A scratch directory lies in the one that is written to. Its writer holds a lock in it,
// so the next writer can tell that a killed one has left it.
type scratch struct {
	root       *os.Root // its parent
	name       string
	lock       *os.File
	sparesOpen bool // see writing
}

const scratchPrefix = ".quarry-"

// The parts of a scratch directory.
const (
	lockPart  = "/lock"
	freshPart = "/new" // what has been written
	oldPart   = "/old" // what has been replaced
	// doubtedPart has what may be a user's edit. Each name there lists the fingerprints that would be none.
	doubtedPart = "/doubted"
)

func scratchName() string { return scratchPrefix + rand.Text()[:scratchLetters] }

const scratchLetters = 26

func isScratchName(name string) bool {
	random, found := strings.CutPrefix(name, scratchPrefix)
	return found && len(random) == scratchLetters && strings.Trim(random, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

func newScratch(root *os.Root) (*scratch, error) {
	for {
		s := &scratch{root: root, name: scratchName()}
		if err := root.Mkdir(s.name, 0o700); err != nil {
			return nil, err
		}
		err := s.takeLock()
		if s.lock != nil && !errors.Is(err, unix.EWOULDBLOCK) { // on a disk without locks, nobody sweeps either
			err = nil
			for _, part := range []string{freshPart, oldPart, doubtedPart} {
				err = cmp.Or(err, root.Mkdir(s.name+part, 0o700))
			}
		}
		switch {
		case err == nil:
			return s, nil
		case errors.Is(err, unix.EWOULDBLOCK), errors.Is(err, fs.ErrNotExist): // a sweep came before the lock
			_ = s.lock.Close()
		default:
			return nil, errors.Join(err, s.discard())
		}
	}
}

func (s *scratch) takeLock() (err error) {
	if s.lock, err = s.root.OpenFile(s.name+lockPart, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	return unix.Flock(int(s.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

// sweep discards the scratch directories that nobody holds. One that it cannot, such as another user's, is no error.
func sweep(root *os.Root) {
	members, _ := fs.Glob(root.FS(), scratchPrefix+"*") // the pattern is valid
	for _, name := range members {
		if info, err := root.Lstat(name); err != nil || !info.IsDir() || !isScratchName(name) {
			continue
		}
		// The new name keeps a writer that has no lock from moving half a tree into place.
		s, renamed := &scratch{root: root, name: name, sparesOpen: true}, scratchName()
		if s.takeLock() == nil && checkNoMount(root, name) == nil && root.Rename(name, renamed) == nil {
			s.name = renamed
			_ = s.discard()
		}
		_ = s.lock.Close()
	}
}

// discard first rescues any edit that was not put back.
func (s *scratch) discard() (err error) {
	doubted, unread := fs.ReadDir(s.root.FS(), s.name+doubtedPart)
	if unread != nil && !errors.Is(unread, fs.ErrNotExist) {
		return errors.Join(unread, s.lock.Close())
	}
	for _, member := range doubted {
		if path := s.name + doubtedPart + "/" + member.Name(); !s.isAsNamed(path) {
			kept := "quarry-kept-" + rand.Text()
			if err := s.root.Rename(path, kept); err != nil {
				return errors.Join(err, s.lock.Close())
			}
			err = errors.Join(err, fmt.Errorf("what was changed meanwhile is now %s in %s", kept, s.root.Name()))
		}
	}
	err = errors.Join(err, removeAll(s.root, s.name+freshPart), removeAll(s.root, s.name+oldPart))
	// NFS removes no directory with an open file. From here on, another writer may sweep what is left.
	_, _ = s.lock.Close(), s.root.RemoveAll(s.name)
	return err
}

// doubtedPath returns the place for something that may be discarded only if it is one of nodes.
func (s *scratch) doubtedPath(number int, nodes []content.Node) string {
	words := []string{fmt.Sprint(s.name, doubtedPart, "/", number)}
	for _, node := range nodes {
		words = append(words, Fingerprint("", node))
	}
	return strings.Join(words, "-")
}

// isAsNamed looks for a writer before it hashes, since one that comes later has no path to the files.
func (s *scratch) isAsNamed(doubted string) bool {
	if s.sparesOpen && hasWriter(s.root, doubted) {
		return false
	}
	node, err := NodeAt(context.Background(), s.root.Name()+"/"+doubted)
	return err == nil && strings.Contains(doubted, Fingerprint("", node))
}

// Fingerprint stands for some content at a path, as a disk would hold it.
func Fingerprint(path string, node content.Node) string {
	if node.Kind == content.KindRecipe {
		node.Kind = content.KindFile
	}
	return content.Sum(fmt.Appendf(nil, "%d %t %s %s", node.Kind, node.Executable, node.Digest.Hex(), path)).Hex()[:32]
}

// NodeAt hashes all that is at a path, and follows no link there.
func NodeAt(ctx context.Context, path string) (content.Node, error) {
	if target, err := os.Readlink(path); err == nil {
		return content.Link(target), nil
	}
	nodes, err := NewScanner(new(content.Bundle), Options{}).Resolve(ctx, []string{path})
	if err != nil {
		return content.Node{}, err
	}
	return nodes[0], nil
}
