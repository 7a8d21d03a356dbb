package staging

import (
	"context"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// entryBytes is about what a tmpfs spends on an entry beside its bytes: the inode, and the rest of its last page.
const entryBytes = 3 << 10

func room(tree *trees.Tree) int64 { return tree.Bytes + tree.Weight*entryBytes }

// A shelf stands in for the FUSE server on a builder that has none. It keeps copies of trees in a private tmpfs, which
// steps see only from below an overlay, and so never change. A tree that is absent is made of the nearest idle copy.
type shelf struct {
	prefix  string // of the copies' paths, none of which serves twice
	budget  int64  // which one tree alone may pass
	largest int64
	write   func(ctx context.Context, want, old copied) error

	mu      sync.Mutex
	copies  []*shelved // least recently used first
	serial  int
	news    chan struct{}
	tickets int   // each run takes the next
	line    []int // the tickets of those that wait for room, in order. No later run passes them
}

type shelved struct {
	copied
	users int
	ready bool
	upTo  int // runs with a ticket up to this may join out of turn, since they waited with one whose turn it was
}

// open returns the directory of a copy of tree. It waits while the budget is in use.
func (s *shelf) open(ctx context.Context, tree *trees.Tree) (dir string, release func(), err error) {
	if room(tree) > s.largest {
		return "", nil, step.Fail(
			step.LimitExceeded,
			"a builder without /dev/fuse holds a step's image and inputs in memory, "+
				"and these take %d MiB, which is more than step_memory_bytes",
			room(tree)>>20,
		)
	}
	s.mu.Lock()
	s.tickets++
	ticket := s.tickets
	s.mu.Unlock()
	for {
		s.mu.Lock()
		c, spare, found := s.choose(tree, ticket)
		if c == nil && s.news == nil {
			s.news = make(chan struct{})
		}
		news := s.news
		s.mu.Unlock()
		if c != nil {
			s.leaveLine(ticket)
			if !found {
				err = s.fill(ctx, c, spare)
			}
			s.settle(func() {
				if c.ready = err == nil; !c.ready {
					s.remove(c)
				}
			})
			return c.dir, func() { s.settle(func() { c.users-- }) }, err
		}
		select {
		case <-news:
		case <-ctx.Done():
			s.leaveLine(ticket)
			return "", nil, ctx.Err()
		}
	}
}

// find returns the directory of a tree that the caller has open.
func (s *shelf) find(tree *trees.Tree) (dir string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copies {
		if c.tree.Ref == tree.Ref && c.users > 0 {
			return c.dir, nil
		}
	}
	return "", os.ErrNotExist
}

func (s *shelf) leaveLine(ticket int) {
	s.settle(func() { s.line = slices.DeleteFunc(s.line, func(other int) bool { return other == ticket }) })
}

// joinLine needs s.mu.
func (s *shelf) joinLine(ticket int) {
	if at, waits := slices.BinarySearch(s.line, ticket); !waits {
		s.line = slices.Insert(s.line, at, ticket)
	}
}

// choose returns the copy of tree, or else one to fill and the idle ones that give way to it, the nearest first.
// It returns nil if the caller must wait.
func (s *shelf) choose(tree *trees.Tree, ticket int) (c *shelved, spare []copied, found bool) {
	var nearest *shelved
	var busy, all int64
	best, inTurn := 1, len(s.line) == 0 || ticket <= s.line[0]
	for _, other := range s.copies {
		switch all += room(other.tree); {
		case other.tree.Ref == tree.Ref && !other.ready:
			return nil, nil, false
		case other.tree.Ref == tree.Ref && (inTurn || ticket <= other.upTo):
			if other.users++; inTurn {
				other.upTo = s.tickets
			}
			s.remove(other)
			s.copies = append(s.copies, other)
			return other, nil, true
		case other.users > 0:
			busy += room(other.tree)
		case other.tree.Sketch.Agreement(tree.Sketch) >= best:
			nearest, best = other, other.tree.Sketch.Agreement(tree.Sketch)
		}
	}
	if !inTurn || busy > 0 && busy+room(tree) > s.budget {
		s.joinLine(ticket)
		return nil, nil, false
	}
	take := func(other *shelved) {
		spare, all = append(spare, other.copied), all-room(other.tree)
		s.remove(other)
	}
	if nearest != nil {
		take(nearest)
	}
	for _, other := range slices.Clone(s.copies) {
		if other.users == 0 && all+room(tree) > s.budget {
			take(other)
		}
	}
	s.serial++
	c = &shelved{copied: copied{dir: s.prefix + strconv.Itoa(s.serial), tree: tree}, users: 1, upTo: s.tickets}
	s.copies = append(s.copies, c)
	return c, spare, false
}

// fill uses up the spare copies, even if it fails.
func (s *shelf) fill(ctx context.Context, c *shelved, spare []copied) (err error) {
	old := copied{tree: trees.Empty}
	for i, other := range spare {
		if i == 0 {
			old = other
			defer discard(old.dir)
		} else {
			discard(other.dir)
		}
	}
	if err = os.Mkdir(c.dir, 0o755); err == nil {
		err = s.write(ctx, c.copied, old)
	}
	if err != nil {
		discard(c.dir)
	}
	return err
}

// discard loses only room if it fails, and that comes back with the next sandbox.
func discard(dir string) { _ = sandbox.RemoveAll(dir) }

func (s *shelf) remove(c *shelved) {
	s.copies = slices.DeleteFunc(s.copies, func(other *shelved) bool { return other == c })
}

// settle makes a change, and wakes those who wait.
func (s *shelf) settle(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change(); s.news != nil {
		close(s.news)
		s.news = nil
	}
}
