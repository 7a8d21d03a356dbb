package state

import (
	"encoding/binary"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Floor returns the one that new builds go by. It is zero before protocol 9.
func (s *State) Floor() step.Floor { return s.quarantine.Load().Floor() }

// layFloor voids all that builders below a behaviour have recorded so far.
func (a *application) layFloor(behaviour int) {
	row := &wire.QuarantineRule{Index: a.facts, Floor: uint32(behaviour)}
	a.write(binary.BigEndian.AppendUint64([]byte{disk.PrefixLapse}, a.facts), row)
	a.quarantine.Store(a.quarantine.Load().WithFloor(step.Floor{Behaviour: behaviour, Index: a.facts}))
}

// renewFloor keeps a platform that falls back on outdated builders from what they recorded when it last did.
// A restored cluster has no images, so it cannot tell, and renews the floor with its first.
func (a *application) renewFloor(from, to *wire.PlatformImage) {
	floor := a.Floor()
	fallsBack := !floor.Outdates(wire.ToDigest(from.GetImage())) && floor.Outdates(wire.ToDigest(to.GetImage()))
	if fallsBack || len(a.images) == 0 && floor != (step.Floor{}) {
		a.layFloor(floor.Behaviour)
	}
}
