package filetree

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git"
)

// filesPerJob is small enough to spread one large directory over all readers.
const filesPerJob = 64

// toldAtOnce is how many entries the finished directories have when a reader gathers them.
const toldAtOnce = 1024

// A scan is the hashing of one directory. Whichever job ends last completes it,
// so depth costs no descriptors and no goroutines.
type scan struct {
	scanKey
	checkout   *git.Checkout // the innermost around it, or nil
	hasLeftOut bool          // a member that git ignores
	entries    []content.Entry
	parts      join

	mark  mark   // before it was listed
	marks []mark // of its files before they were read, in the places that its entries then had

	id        FileID
	directory *content.Directory // nil after an error
	earlier   *scan              // in the Scanner's list of finished ones

	mu      sync.Mutex
	done    bool
	node    content.Node
	err     error
	waiters []func(content.Node, error)
}

// A scanKey has the manner too, since a directory that is taken whole may hold a checkout that is also named.
type scanKey struct {
	at       location
	heedsGit bool
}

func (k scanKey) child(name string) scanKey { return scanKey{k.at.child(name), k.heedsGit} }

// directory scans a directory, unless that has begun, and gives the outcome to then.
func (s *Scanner) directory(c *pool, key scanKey, checkout *git.Checkout, then func(content.Node, error)) {
	found, begun := s.scans.LoadOrStore(key, &scan{scanKey: key, checkout: checkout})
	d := found.(*scan)
	d.mu.Lock()
	done := d.done
	if !done {
		d.waiters = append(d.waiters, then)
	}
	d.mu.Unlock()
	if done {
		then(d.node, d.err)
	} else if !begun {
		d.parts = join{left: 1, then: func(err error) { s.complete(d, err) }}
		c.add(func(r *reader) {
			d.parts.report(0, r.inDirectory(d.at, func(fd int) error { return s.begin(r, d, fd) }))
		})
	}
}

// begin lists a directory.
func (s *Scanner) begin(r *reader, d *scan, fd int) error {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return err
	}
	d.id = FileID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // The device is narrower on macOS.
	d.mark = markOfStat(&stat)
	members, hasGit, err := r.list(fd, d.at, s.options.HeedGit)
	if members = sortedEntries(members); err != nil || s.putAside(r.pool, d, members, hasGit) {
		return err
	}
	return s.read(r, d, fd, members)
}

// read reads the first members of a directory, and leaves the rest to other jobs. It keeps members, which are sorted.
func (s *Scanner) read(r *reader, d *scan, fd int, members []content.Entry) error {
	if err := refuseSpecial(d.at, members); err != nil {
		return err
	}
	d.entries, d.marks = members, make([]mark, len(members))
	for i := len(d.entries) - 1; i >= 0; i-- { // so that the pool takes them in their order
		if entry := &d.entries[i]; entry.Kind == content.KindDirectory {
			d.parts.expect(1)
			// Readers of the other members look at this one's kind meanwhile.
			s.directory(r.pool, d.child(entry.Name), d.checkout, func(node content.Node, err error) {
				entry.Ref = node.Ref
				d.parts.report(i, err)
			})
		}
	}
	for first := (len(d.entries) - 1) / filesPerJob * filesPerJob; first > 0; first -= filesPerJob {
		d.parts.expect(1)
		r.pool.add(func(r *reader) {
			d.parts.report(first, r.inDirectory(d.at, func(fd int) error { return r.readBatch(fd, d, first) }))
		})
	}
	return r.readBatch(fd, d, 0)
}

func (r *reader) readBatch(fd int, d *scan, first int) error {
	return r.readMembers(fd, d.at, d.entries[first:min(first+filesPerJob, len(d.entries))], d.marks[first:])
}

func (s *Scanner) complete(d *scan, err error) {
	var node content.Node
	if err == nil {
		node, err = s.encode(d)
	}
	for d.earlier = s.finished.Load(); !s.finished.CompareAndSwap(d.earlier, d); {
		d.earlier = s.finished.Load()
	}
	if s.untold.Add(int64(len(d.entries))) >= toldAtOnce && s.gathering.TryLock() {
		s.gather()
		s.gathering.Unlock()
	}
	d.mu.Lock()
	d.done, d.node, d.err = true, node, explain(d.at, err)
	d.mu.Unlock()
	for _, then := range d.waiters {
		then(d.node, d.err)
	}
}

func (s *Scanner) encode(d *scan) (content.Node, error) {
	if d.checkout != nil {
		s.dropEmptied(d)
	}
	directory := content.NewDirectory(d.entries)
	if directory.Size > content.MaxDirectoryBytes {
		return content.Node{}, fmt.Errorf("%w: a directory may hold about a million entries", ErrTooLarge)
	}
	d.directory = directory
	return directory.Node(), nil
}

// gather puts the finished directories in the bundle. Only one goroutine at a time may call it.
func (s *Scanner) gather() {
	s.untold.Store(0)
	var directories []*content.Directory
	for d := s.finished.Swap(nil); d != nil; d = d.earlier {
		if d.id != (FileID{}) {
			s.ids[d.id] = true
		}
		if d.directory != nil {
			s.bundle.Add(s.files.addDirectory(d.at.path, d.directory))
			directories = append(directories, d.directory)
		}
	}
	if s.options.Hashed != nil && len(directories) > 0 {
		s.options.Hashed(directories)
	}
}

func (r *reader) inDirectory(at location, work func(fd int) error) error {
	if err := r.pool.ctx.Err(); err != nil {
		return err
	}
	fd, err := r.open(unix.AT_FDCWD, at.path, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer closeRead(fd)
	return work(fd)
}
