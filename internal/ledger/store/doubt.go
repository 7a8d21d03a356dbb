package store

import (
	"fmt"
	"log/slog"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// Doubted reports whether the disk shows a sign of having forgotten.
func (s *Store) Doubted() bool { return s.Origin.Doubt() != provenance.None }

// CheckOrigin looks for such signs after Load. revision is that of the list of members in force.
func (s *Store) CheckOrigin(revision uint64) error {
	found := provenance.None
	if last := s.Log.Last(); last.Restored() {
		found = provenance.Restored
	} else if last.Index == 0 {
		found = provenance.Empty
	}
	if found != provenance.None && s.Origin.Doubt() == provenance.Foreign {
		s.Origin.Disown()
	}
	if s.Origin.Doubt() == provenance.Foreign && revision > 0 {
		// That cluster's list of members would spread through this one.
		return fmt.Errorf("%s is of another cluster, and members have changed: use an empty directory, or restore a backup into one", s.Dir)
	}
	if err := s.Origin.Check(found, s.reach()); err != nil {
		return err
	}
	// A loss of power has erased the bookmark, and the first write may be long in coming.
	s.Origin.Advance(s.progress().Max(s.Machine.Recall().Position))
	s.spendPermit()
	return nil
}

// CheckSeen takes the progress that a peer saw before this start.
func (s *Store) CheckSeen(seen raftlog.Position) {
	if !s.Doubted() && s.reach().Before(seen) {
		s.Fail(s.Origin.Distrust(provenance.Contradicted))
	}
}

// Trust ends the doubt, since the log has caught up.
func (s *Store) Trust() error {
	err := s.Origin.Trust()
	s.spendPermit()
	return err
}

// Bookmark has the machine remember what has been saved.
func (s *Store) Bookmark() { s.Origin.Advance(s.progress()) }

func (s *Store) progress() raftlog.Position {
	term, _ := s.Log.Vote()
	return raftlog.Progress(term, s.Log.Last(), s.State.Applied())
}

// reach returns the most that progress can have given for this disk.
func (s *Store) reach() raftlog.Position {
	term, _ := s.Log.Vote()
	return raftlog.Position{Term: term, Index: s.Log.Last().Index}
}

// spendPermit runs before a disk that is above doubt acknowledges anything.
func (s *Store) spendPermit() {
	if s.Permit == cluster.NoPermit || s.Doubted() {
		return
	}
	s.Permit = cluster.NoPermit
	if err := s.SpendPermit(); err != nil {
		slog.Warn(`take "permit" out of this scheduler's file, or empty disks could found a second cluster`, "error", err)
	}
}
