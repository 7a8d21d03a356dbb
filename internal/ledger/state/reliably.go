package state

import (
	"errors"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
)

// ErrUnreliable means that the store failed, or was replaced, while it was read. Another scheduler can answer.
var ErrUnreliable = errors.New("this scheduler cannot read its ledger")

// Reliably runs a reader of the state. If the store let it down, it returns ErrUnreliable, whatever the reader made of that.
func (s *State) Reliably(read func() error) error {
	openings := s.disk.Openings()
	err := read()
	if s.disk.Failure() != nil || s.disk.Openings() != openings || errors.Is(err, disk.ErrUnreadable) || errors.Is(err, disk.ErrClosed) {
		return ErrUnreliable
	}
	return err
}
