package store

import (
	"fmt"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

// Doubted reports whether the disk shows a sign of having forgotten.
func (s *Store) Doubted() bool { return s.Origin.Doubt() != provenance.None }

// Foreign reports whether the disk was written under another cluster's key.
func (s *Store) Foreign() bool { return s.Origin.Doubt() == provenance.Foreign }

// Trust ends any doubt. revision is that of the list of members in force.
func (s *Store) Trust(revision uint64) error {
	if err := s.dropForeignMembers(revision); err != nil {
		return err
	}
	return s.Origin.Trust()
}

// dropForeignMembers deletes a list that was passed over at the start, as the disk ceases to be the other cluster's.
// Until then the list stays, so that the node can go back to its old key.
func (s *Store) dropForeignMembers(revision uint64) error {
	if !s.Foreign() || revision > 0 {
		return nil
	}
	batch := s.Disk.NewBatch()
	batch.Delete(membersKey)
	return s.Disk.Commit(batch, true)
}

// CheckOrigin looks for such signs after Load. revision is that of the list of members in force.
func (s *Store) CheckOrigin(revision uint64) error {
	found := provenance.None
	if last := s.Log.Last(); last.Restored() {
		found = provenance.Restored
	} else if last.Index == 0 {
		found = provenance.Empty
	}
	if found != provenance.None && s.Foreign() {
		if err := s.dropForeignMembers(revision); err != nil {
			return err
		}
		s.Origin.Disown()
	}
	if s.Foreign() && revision > 0 {
		// That cluster's list of members would spread through this one.
		return fmt.Errorf("%s is of another cluster, and members have changed: use an empty directory, or restore a backup into one", s.Dir)
	}
	if err := s.Origin.Check(found, s.reach()); err != nil {
		return err
	}
	// A loss of power has erased the bookmark, and the first write may be long in coming.
	s.Origin.Advance(s.progress().Max(s.Machine.Recall()))
	return nil
}

// CheckSeen takes the progress that a peer saw before this start.
func (s *Store) CheckSeen(seen raftlog.Position) {
	if !s.Doubted() && s.reach().Before(seen) {
		s.Fail(s.Origin.Distrust(provenance.Contradicted))
	}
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
