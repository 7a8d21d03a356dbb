package staging

// What another program does to a step's own files looks like the step's doing. But one that goes through a
// tree, as rm -r does, takes each directory in the order of its listing, or of its names. So a work
// directory has a file that comes before its upper directory in both, and no run counts once that is touched.

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/quarrylabs/quarry/internal/builder/guard"
)

// maxSentinelNames bounds the search for a name that is listed early enough.
const maxSentinelNames = 1 << 16

type sentinel struct {
	name      string
	signature signature
}

// sentinelNames remembers the last name that served, since ext4 lists all directories by one hash.
type sentinelNames struct {
	sync.Mutex
	tried    int
	hopeless bool // a whole search has failed
}

func (n *sentinelNames) current() string { return "a" + strconv.Itoa(n.tried) }

// plantSentinel comes before the upper directory is made, for file systems that list the oldest entry first.
func (s *Stager) plantSentinel(b *workDir) error {
	s.sentinels.Lock()
	name := s.sentinels.current()
	s.sentinels.Unlock()
	if err := os.WriteFile(b.dir+"/"+name, nil, 0o600); err != nil {
		return err
	}
	return b.noteSentinel(name)
}

func (b *workDir) noteSentinel(name string) (err error) {
	b.sentinel.name = name
	b.sentinel.signature, err = signatureOf(b.dir + "/" + name)
	return err
}

func (b *workDir) checkSentinel() error {
	path := b.dir + "/" + b.sentinel.name
	if now, err := signatureOf(path); err != nil || now != b.sentinel.signature {
		return fmt.Errorf("%w: %s", guard.ErrDamaged, path)
	}
	return nil
}

// postSentinel renames the sentinel until it is listed before the upper directory.
func (s *Stager) postSentinel(b *workDir) error {
	for tries := 0; ; tries++ {
		if err := b.checkSentinel(); err != nil {
			return err
		}
		names, err := listUnsorted(b.dir)
		if err != nil || slices.Index(names, b.sentinel.name) < slices.Index(names, upperName) {
			return err
		}
		name := s.sentinels.after(b.sentinel.name, tries)
		if name == b.sentinel.name {
			return nil
		}
		if err := rename(b.dir+"/"+b.sentinel.name, b.dir+"/"+name); err != nil {
			return err
		}
		if err := b.noteSentinel(name); err != nil {
			return err
		}
	}
}

// after returns a name to try in place of one that did not serve, or that one if no name will.
func (n *sentinelNames) after(name string, tries int) string {
	n.Lock()
	defer n.Unlock()
	if tries == maxSentinelNames {
		n.hopeless = true
		slog.Warn("on this file system, a step's result may count although the builder's directory was emptied under it")
	}
	if n.hopeless {
		return name
	}
	if name == n.current() {
		n.tried++
	}
	return n.current()
}

func listUnsorted(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}
