package store

import (
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Doubted reports whether the disk shows a sign of having forgotten.
func (s *Store) Doubted() bool { return s.Origin.Doubt() != provenance.None }

// Foreign reports whether the disk was written under another cluster's key.
func (s *Store) Foreign() bool { return s.Origin.Doubt() == provenance.Foreign }

// Trust ends any doubt. list is the one in force.
func (s *Store) Trust(list *wire.MemberList) error {
	if s.Foreign() {
		if err := s.replaceMembers(list); err != nil {
			return err
		}
	}
	return s.Origin.Trust()
}

// CheckOrigin looks for such signs after Load. list is the one in force.
func (s *Store) CheckOrigin(list *wire.MemberList) error {
	found := provenance.None
	if last := s.Log.Last(); last.Restored() {
		found = provenance.Restored
	} else if last.Index == 0 {
		found = provenance.Empty
	}
	if found != provenance.None && s.Foreign() {
		if err := s.replaceMembers(list); err != nil {
			return err
		}
		s.Origin.Disown()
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
