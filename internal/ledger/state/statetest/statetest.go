// Package statetest gives tests a ledger with no Raft and no files.
package statetest

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// New returns an empty ledger in memory.
func New(t testing.TB) *state.State {
	d, err := disk.Lock(vfs.NewMem(), "ledger")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	s := state.New(d)
	if err := errors.Join(d.Open(), s.Load()); err != nil {
		t.Fatal(err)
	}
	return s
}

// Apply applies one log entry of a term.
func Apply(t testing.TB, s *state.State, term uint64, facts ...*wire.Fact) []state.Outcome {
	outcomes, err := s.Apply(s.Applied()+1, facts)
	if err != nil {
		t.Fatal(err)
	}
	s.Reached(term)
	return outcomes
}
