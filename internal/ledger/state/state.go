// Package state holds what the ledger's facts add up to, and the rules by which
// each is applied. The same facts in the same order give the same state and the
// same outcomes on every scheduler. A trace entry, once written, never changes.
package state

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var appliedKey = disk.MetaKey("applied")

// A State may be read from many goroutines, while one calls Load and Apply.
// What it returns must not be modified.
type State struct {
	disk     *disk.Disk
	hot      *hotSet
	shared   sharedBuilds
	codec    atomic.Pointer[codec]
	calendar atomic.Pointer[wire.Calendar]
	position atomic.Pointer[Position]
	protocol atomic.Uint64 // as recorded, or 0 if none has been

	quarantine atomic.Pointer[step.Quarantine]      // the rules, as they are tried
	commands   atomic.Pointer[map[command][]string] // the names of the pins of each

	applied  uint64         // the index of the last log entry
	facts    uint64         // the index of the last fact
	parts    []byte         // the start of a large fact
	prepared []*preparation // in the order of the log
	zonesOf  *wire.MemberList
	zones    map[string]string // by cache node of that list; empty unless it is zoned

	mu           sync.RWMutex
	builds       map[string]*wire.Build          // the unfinished, and those that the batch being applied has finished
	images       map[string]*wire.PlatformImage  // by platform
	builders     map[string]*wire.BuilderSeen    // by name, until an admin or the cluster removes them
	stops        map[string]*wire.StepStopped    // by step: see stops.go
	revocations  map[string]*wire.Revocation     // by name
	usedTokens   map[string]*wire.TokenUsed      // by serial number
	incarnations map[string]*wire.Receipt        // by cache node
	rules        map[string]*wire.QuarantineRule // of quarantine, by their keys
	pins         map[string]*wire.Pin            // by name
	members      map[string]*wire.MemberList     // only decidedList
	cells        map[string]*wire.CellTable      // only the present table
	posts        map[string]*wire.CellPost       // by cell, for each lasting epoch
	mirrors      map[string]*wire.FetchAllowed   // only the present list
	dashboards   map[string]*wire.DashboardNamed // only the present address
}

// New returns the state on a disk. Load comes next.
func New(d *disk.Disk) *State {
	s := &State{disk: d, hot: newHotSet(mostHot)}
	s.codec.Store(&codec{disk: d}) // of no opening, so it reads nothing
	s.calendar.Store(firstCalendar)
	return s
}

// Load forgets what is in memory, and reads the disk, which has just been opened.
func (s *State) Load() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.position.Store(&Position{Loads: s.Position().Loads + 1})
	s.hot.clear(math.MaxUint64)
	s.prepared = nil
	if err := s.loadProtocol(); err != nil {
		return err // before a later format is taken for damage
	}
	codec, err := loadCodec(s.disk)
	if err != nil {
		return err
	}
	s.codec.Store(codec)
	if err := s.disk.GetNumbers(appliedKey, &s.applied, &s.facts); err != nil {
		return err
	}
	s.hot.clear(s.facts)
	return errors.Join(
		s.loadCalendar(),
		s.loadParts(),
		loadTable(s.disk, disk.PrefixUnfinished, &s.builds),
		s.loadTold(),
		loadTable(s.disk, disk.PrefixRevocation, &s.revocations),
		loadTable(s.disk, disk.PrefixUsedToken, &s.usedTokens),
		s.loadRules(),
		s.loadPins(),
		loadTable(s.disk, disk.PrefixImage, &s.images),
		loadTable(s.disk, disk.PrefixBuilder, &s.builders),
		loadTable(s.disk, disk.PrefixStops, &s.stops),
		loadTable(s.disk, disk.PrefixIncarnation, &s.incarnations),
		loadTable(s.disk, disk.PrefixMembers, &s.members),
		loadTable(s.disk, disk.PrefixCells, &s.cells),
		loadTable(s.disk, disk.PrefixPost, &s.posts),
		loadTable(s.disk, disk.PrefixMirrors, &s.mirrors),
		loadTable(s.disk, disk.PrefixDashboard, &s.dashboards),
	)
}

// A record is a pointer to a protocol message.
type record[M any] interface {
	*M
	proto.Message
}

func decodeRecord[M any, R record[M]](d *disk.Disk, value []byte) (R, error) {
	decoded := R(new(M))
	if err := proto.Unmarshal(value, decoded); err != nil {
		return nil, d.Damaged(err)
	}
	return decoded, nil
}

func loadTable[M any, R record[M]](d *disk.Disk, prefix byte, table *map[string]R) error {
	*table = map[string]R{}
	return d.ScanPrefix(prefix, func(key, value []byte) (err error) {
		(*table)[string(key[1:])], err = decodeRecord[M, R](d, value)
		return err
	})
}

func sortedValues[V any](table map[string]V) []V {
	var values []V
	for _, name := range slices.Sorted(maps.Keys(table)) {
		values = append(values, table[name])
	}
	return values
}

// Applied returns the index of the last log entry applied. It is for Apply's goroutine.
func (s *State) Applied() uint64 { return s.applied }

// Snapshot returns the stored state, as it is between two calls of Apply.
func (s *State) Snapshot() (*disk.Snapshot, error) { return s.disk.Snapshot() }

// Build returns a build's record, or nil if there is none or it is forgotten.
func (s *State) Build(id string) (*wire.Build, error) {
	build, err := s.storedBuild(id)
	if s.isForgotten(build) {
		return nil, nil
	}
	return build, err
}

func (s *State) storedBuild(id string) (*wire.Build, error) {
	s.mu.RLock()
	build := s.builds[id]
	s.mu.RUnlock()
	if build != nil {
		return build, nil
	}
	value, err := s.disk.Get(disk.Key(disk.PrefixFinished, id))
	if value == nil {
		return nil, err
	}
	return s.shared.decode(s.disk, value)
}

// HasBuilds reports whether the ledger holds a build, or an entry that one has left.
func (s *State) HasBuilds() (has bool, err error) {
	prefixes := []byte{disk.PrefixUnfinished, disk.PrefixFinished, disk.PrefixTrace}
	err = s.disk.FindRuns(len(prefixes), 1, 1, func(i int) []byte { return prefixes[i : i+1] }, func(int, []byte) error { has = true; return nil })
	return has, err
}

// Unfinished returns the builds that have not ended, oldest first.
func (s *State) Unfinished() []*wire.Build {
	s.mu.RLock()
	builds := slices.Collect(maps.Values(s.builds))
	s.mu.RUnlock()
	builds = slices.DeleteFunc(builds, func(build *wire.Build) bool { return build.GetResult() != nil })
	slices.SortFunc(builds, func(a, b *wire.Build) int { return cmp.Compare(a.GetAcceptedIndex(), b.GetAcceptedIndex()) })
	return builds
}

// EachConflict visits the rejected results, until visit returns an error.
func (s *State) EachConflict(visit func(*wire.Conflict) error) error {
	return s.disk.ScanPrefix(disk.PrefixConflict, func(_, value []byte) error {
		conflict, err := decodeRecord[wire.Conflict](s.disk, value)
		if err != nil {
			return err
		}
		return visit(conflict)
	})
}

// Images returns the image that new builds use for each platform, by platform.
func (s *State) Images() []*wire.PlatformImage {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sortedValues(s.images)
}

// Builders returns the last that was recorded of each builder, up or not, by name.
func (s *State) Builders() []*wire.BuilderSeen {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sortedValues(s.builders)
}

// BuildersUp counts those of Builders that are up.
func (s *State) BuildersUp() (up int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, seen := range s.builders {
		if seen.GetUp() {
			up++
		}
	}
	return up
}

// Builder returns the last that was recorded of a builder, or nil.
func (s *State) Builder(name string) *wire.BuilderSeen {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.builders[name]
}

// Incarnation returns a cache node's current incarnation, or 0 if none of its receipts count.
func (s *State) Incarnation(cache string) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !serves(s.members[decidedList], cache) {
		return 0
	}
	return s.incarnations[cache].GetIncarnation()
}
