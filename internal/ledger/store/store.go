// Package store is a scheduler's data directory: the log, the state and the list of members in one database, the
// record of its provenance, and the other histories that it keeps. It knows nothing of peers or of the time.
package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

var membersKey = disk.MetaKey("members")

// Config describes a store.
type Config struct {
	FS         vfs.FS
	Dir        string
	Machine    provenance.Machine
	CacheBytes int64 // for the blocks of the database, if that is above the default; if set, it bounds the hot trace too
}

// A Store belongs to one goroutine, though any may read State.
type Store struct {
	Config
	Disk   *disk.Disk
	State  *state.State
	Log    *raftlog.Log // replaced by Load
	Origin *provenance.Record
	Forks  Forks
}

// Lock takes the directory. Load comes next.
func Lock(config Config) (*Store, error) {
	d, err := disk.Lock(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	d.SetCacheBytes(max(config.CacheBytes, disk.DefaultCacheBytes))
	s := &Store{Config: config, Disk: d, State: state.New(d), Forks: Forks{disk: d}}
	if config.CacheBytes > 0 {
		s.State.LimitHot(config.CacheBytes)
	}
	s.Forks.List()
	if s.Origin, err = provenance.Open(config.FS, config.Dir, config.Machine); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return s, nil
}

// Load opens the database, and returns the list of members that it holds.
func (s *Store) Load() (*wire.MemberList, error) {
	if err := s.Disk.Open(); err != nil {
		return nil, err
	}
	return s.read()
}

func (s *Store) read() (*wire.MemberList, error) {
	err := s.State.Load()
	if err == nil {
		s.Log, err = raftlog.Load(s.Disk, s.State.Applied())
	}
	if err != nil {
		return nil, err
	}
	value, err := s.Disk.Get(membersKey)
	if err != nil {
		return nil, err
	}
	list := new(wire.MemberList)
	if err := proto.Unmarshal(value, list); err != nil {
		return nil, s.Disk.Damaged(err)
	}
	return list, nil
}

// SaveMembers stores a list. The first comes from the node's file, and is not stored.
// Another cluster's disk keeps the list that it has until it is trusted, so that it can go back to its old key.
func (s *Store) SaveMembers(list *wire.MemberList) error {
	if list.GetRevision() == 0 || s.Foreign() {
		return nil
	}
	return s.replaceMembers(list)
}

func (s *Store) replaceMembers(list *wire.MemberList) error {
	value, err := proto.Marshal(list)
	if err != nil {
		return err
	}
	batch := s.Disk.NewBatch()
	if list.GetRevision() == 0 {
		batch.Delete(membersKey)
	} else {
		batch.Set(membersKey, value)
	}
	return s.Disk.Commit(batch, true)
}

// Applied returns the last entry that the state holds.
func (s *Store) Applied() raftlog.Position { return s.Log.At(s.State.Applied()) }

// Apply takes committed entries, at least one.
func (s *Store) Apply(entries []*raftpb.Entry) ([]state.Outcome, error) {
	data := make([][]byte, len(entries))
	for i, entry := range entries {
		data[i] = entry.GetData()
	}
	last := entries[len(entries)-1]
	outcomes, err := s.State.ApplyEncoded(last.GetIndex(), data)
	if err != nil {
		return nil, err
	}
	s.State.Reached(last.GetTerm())
	s.Log.Applied(last.GetIndex())
	return outcomes, nil
}

// Dispensable reports whether the ledger holds nothing that users would miss.
func (s *Store) Dispensable() bool {
	builds, err := s.hasBuilds()
	return !s.Fail(err) && !builds && len(s.State.Pins()) == 0
}

// hasBuilds reports whether the state has builds, or the entries that it has yet to apply may have builds or pins.
func (s *Store) hasBuilds() (bool, error) {
	if next, end := s.State.Applied()+1, s.Log.Last().Index+1; next < end {
		entries, err := s.Log.Entries(next, end, math.MaxUint64)
		if err != nil {
			return false, err
		}
		for _, entry := range entries {
			var batch wire.FactBatch
			if err := proto.Unmarshal(entry.GetData(), &batch); err != nil {
				return false, s.Disk.Damaged(err)
			}
			if slices.ContainsFunc(batch.GetFacts(), func(fact *wire.Fact) bool {
				return fact.GetBuildAccepted() != nil || fact.GetStepSucceeded() != nil || fact.GetPart() != nil ||
					fact.GetPinAdded() != nil
			}) {
				return true, nil
			}
		}
	}
	return s.State.HasBuilds()
}

// Install swaps in a checkpoint whose log ends at last, and has load open it. It keeps what it replaces if that is another history.
// After disk.ErrBadCheckpoint the store is as it was.
func (s *Store) Install(dir string, last raftlog.Position, load func() error) error {
	applied, forked := s.Applied(), false
	var unread error
	err := s.Disk.Examine(dir, func(d *disk.Disk) error {
		candidate := &Store{Disk: d, State: state.New(d)}
		if _, unread = candidate.read(); unread != nil {
			return unread
		}
		if candidate.Log.Last() != last {
			return fmt.Errorf("it ends at entry %d, not %d", candidate.Log.Last().Index, last.Index)
		}
		forked = candidate.Log.Lacks(applied)
		return nil
	})
	if errors.Is(unread, state.ErrOutdated) {
		return unread // another checkpoint would be no better
	} else if err != nil {
		return err
	}
	retire := s.Disk.DropAside
	if forked { // the alarm comes first, so that no crash hides it
		evidence, err := s.Forks.note(applied, "this scheduler applied an entry that the leader lacks")
		if err != nil {
			return err
		}
		retire = func() error { return s.Disk.KeepAside(evidence) }
	}
	if err := s.Disk.Replace(); err != nil {
		return err
	}
	if err := retire(); err != nil {
		return err
	}
	return load()
}

// Fail records an error, if there is one, after which the store must not be used.
func (s *Store) Fail(err error) bool {
	if err != nil {
		_ = s.Disk.Fail(err)
	}
	return err != nil
}

// Failed reports whether the store must not be used.
func (s *Store) Failed() bool { return s.Disk.Failure() != nil }

// GiveUp fails the store as one of another history, if it is Dispensable. Only an operator can weigh any other.
func (s *Store) GiveUp(reason string) {
	if s.Dispensable() {
		s.Fail(&forkError{s.Log.Last(), reason})
	}
}

// HasSetAside reports whether the directory keeps a store that was given up, or was damaged.
func (s *Store) HasSetAside() bool {
	s.Forks.List()
	return s.Disk.HasAside(s.Forks.dirs)
}

// Replaceable reports whether a failure is of the data, so that SetAside ends it.
func Replaceable(failure error) bool {
	_, forked := errors.AsType[*forkError](failure)
	return forked || errors.Is(failure, disk.ErrDamaged)
}

// SetAside leaves an empty store, which is in doubt. Load comes next.
// Those that were set aside earlier go only for one that has caught up since: any other may hold less.
func (s *Store) SetAside(failure error) error {
	if errors.Is(failure, disk.ErrDamaged) && !s.Doubted() {
		if err := s.Disk.DropAllAside(); err != nil {
			return err
		}
	}
	if err := errors.Join(s.Origin.Distrust(provenance.Damaged), s.Disk.SetAside()); err != nil {
		return err
	}
	if fork, forked := errors.AsType[*forkError](failure); forked {
		return s.Forks.keep(fork)
	}
	return nil
}
