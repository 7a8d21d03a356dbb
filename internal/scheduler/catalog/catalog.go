// Package catalog lists the ledger's builds, newest first.
//
// The ledger files builds by id. The order is an index in memory, made by one scan
// when somebody first asks and dropped once nobody does, so it costs nothing while
// nobody looks and needs no word of the builds that the ledger forgets.
package catalog

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// One scan serves until nobody has asked for idleLife. It takes a second for a week's builds, so a dashboard that
	// many use should seldom wait for it. But the rows of forgotten builds must go at last.
	idleLife, longestLife = 5 * time.Minute, 6 * time.Hour
	// rowsPerLock keeps a search from holding up Note.
	rowsPerLock = 4096
)

// A Ledger holds the records of builds.
type Ledger interface {
	Build(id string) (*wire.Build, error)
	EachBuild(visit func(*wire.Build) error) error
}

// A Catalog is safe for concurrent use.
type Catalog struct {
	ledger   Ledger
	scanning sync.Mutex

	mu    sync.Mutex
	index *index // nil while nobody looks
}

type index struct {
	rows    []row // oldest first, once scanned
	scanned bool
	born    time.Time
	expiry  *time.Timer
}

type row struct {
	accepted    uint64
	id          string
	user, state unique.Handle[string]
	traits      traits
}

func rowOf(build *wire.Build) row {
	user := unique.Make(string(build.GetRequest().GetUser()))
	return row{build.GetAcceptedIndex(), build.GetId(), user, unique.Make(build.State()), traitsOf(build)}
}

func (r *row) passes(filter Filter) bool {
	return (filter.User == nil || r.user.Value() == *filter.User) && (filter.State == "" || r.state.Value() == filter.State)
}

func (x *index) find(accepted uint64) (int, bool) {
	return slices.BinarySearchFunc(x.rows, accepted, func(r row, accepted uint64) int { return cmp.Compare(r.accepted, accepted) })
}

// put never takes a build back from its end, since scans and notes overtake each other.
func (x *index) put(r row) {
	switch at, found := x.find(r.accepted); {
	case !found:
		x.rows = slices.Insert(x.rows, at, r)
	case r.state.Value() != wire.StateAccepted:
		x.rows[at] = r
	}
}

// New returns a catalog that has read nothing yet.
func New(ledger Ledger) *Catalog { return &Catalog{ledger: ledger} }

// Note must be told of each build that the ledger accepts or finishes, once it has.
func (c *Catalog) Note(build *wire.Build) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.index != nil {
		c.index.put(rowOf(build))
	}
}

// Each visits the builds that pass the filter, newest first, until visit returns false.
func (c *Catalog) Each(filter Filter, visit func(*wire.Build) bool) error {
	x, err := c.open()
	if err != nil {
		return err
	}
	for more := true; more; {
		var rows []row
		rows, filter.Before, more = c.next(x, filter)
		for _, r := range rows {
			build, err := c.ledger.Build(r.id)
			if err != nil {
				return err
			}
			// The id of a forgotten build comes again with its key.
			if build != nil && build.GetAcceptedIndex() == r.accepted && filter.passes(build) && !visit(build) {
				return nil
			}
		}
	}
	return nil
}

func (c *Catalog) next(x *index, filter Filter) (rows []row, before uint64, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end := len(x.rows)
	if filter.Before != 0 {
		end, _ = x.find(filter.Before)
	}
	start, wanted := max(end-rowsPerLock, 0), filter.traits()
	for _, r := range slices.Backward(x.rows[start:end]) {
		if before = r.accepted; r.traits.include(wanted) && r.passes(filter) {
			rows = append(rows, r)
		}
	}
	return rows, before, start > 0
}

func (c *Catalog) open() (*index, error) {
	c.scanning.Lock()
	defer c.scanning.Unlock()
	c.mu.Lock()
	x := c.index
	if x == nil {
		x = &index{born: time.Now(), expiry: time.AfterFunc(idleLife, c.drop)}
		c.index = x
	} else if time.Since(x.born) < longestLife {
		x.expiry.Reset(idleLife)
	}
	c.mu.Unlock()
	if x.scanned {
		return x, nil
	}
	var rows []row
	if err := c.ledger.EachBuild(func(build *wire.Build) error { rows = append(rows, rowOf(build)); return nil }); err != nil {
		return nil, err
	}
	// Of a build that the scan saw twice, either row will do: its end is among those noted.
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.accepted, b.accepted) })
	rows = slices.CompactFunc(rows, func(a, b row) bool { return a.accepted == b.accepted })

	c.mu.Lock()
	defer c.mu.Unlock()
	noted := x.rows
	x.rows, x.scanned = rows, true
	for _, r := range noted {
		x.put(r)
	}
	return x, nil
}

func (c *Catalog) drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.index = nil
}
