package scheduler

// A cache node that starts may bring the content of a lost pin, as in a restored directory. If its stamps are before
// the horizon, neither repair nor a drain copies it. Only a renewal does, so that cannot wait until the pin is due.

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/wire"
)

var errPassedOver = errors.New("a cache node that may have its content is slow to answer")

// A reach is where a renewal could look for content.
type reach struct {
	revision     uint64   // of the list of members
	incarnations []uint64 // of the cache nodes that answer
	down         int      // how many do not
}

func (r reach) covers(other reach) bool {
	unknown := func(incarnation uint64) bool { return !slices.Contains(r.incarnations, incarnation) }
	return r.revision >= other.revision && !slices.ContainsFunc(other.incarnations, unknown)
}

func (t *term) reach() reach {
	members := t.roster.Members()
	now := reach{revision: members.Revision}
	for _, member := range members.HoldingCaches() {
		if answer := t.caches.Report(member.Name).Answer; answer != nil {
			now.incarnations = append(now.incarnations, answer.GetIncarnation())
		} else {
			now.down++
		}
	}
	return now
}

// seek renews a lost pin. Its content may be on one node alone, so a miss counts only if all that are up have spoken.
func (t *term) seek(pin *wire.Pin) error {
	var passedOver atomic.Bool
	within, store := t.reach(), t.storeForQuestions()
	store.unheard = func(nodes int) {
		if nodes > within.down {
			passedOver.Store(true)
		}
	}
	renewed, _, err := t.renewIn(t.ctx, store, pin)
	if err != nil {
		return err
	} else if passedOver.Load() {
		return errPassedOver
	}
	if err := t.changePin(t.ctx, &wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}}); err != nil {
		return err
	}
	t.sought.Store(pin.GetIndex(), within)
	return nil
}

// unsoughtPins returns the pins whose missing content has yet to be looked for within a reach.
func (t *term) unsoughtPins(within reach) []*wire.Pin {
	return slices.DeleteFunc(t.ledger.State().Pins(), func(pin *wire.Pin) bool {
		last, sought := t.sought.Load(pin.GetIndex())
		lacks := func(list *wire.KeptList) bool { return len(list.GetAbsent()) > 0 }
		return !pin.GetLost() && !slices.ContainsFunc(pin.GetLists(), lacks) || sought && last.(reach).covers(within)
	})
}

// awaitedPin says which renewal a cache node may not leave without, or returns "".
func (t *term) awaitedPin(name string, revision uint64) string {
	answer := t.caches.Report(name).Answer
	if answer == nil {
		return "" // no renewal could read from it
	}
	pins := t.unsoughtPins(reach{revision: revision, incarnations: []uint64{answer.GetIncarnation()}})
	if len(pins) == 0 {
		return ""
	}
	awaited := fmt.Sprintf("%s to be searched for the content of the lost pin %q", name, pins[0].GetName())
	if problem := t.stuckPins.problem(pins[0]); problem != "" {
		awaited += fmt.Sprintf(" (%s), or for that pin's removal", problem)
	}
	return awaited
}

// awaitsSearch reports whether the leader is about to search a cache node for the content of lost pins.
// A pin whose renewals fail has a problem of its own to show.
func (s *scheduler) awaitsSearch(answer *wire.ProbeResponse) bool {
	t, _ := s.standing()
	if t == nil {
		return false
	}
	pins := t.unsoughtPins(reach{incarnations: []uint64{answer.GetIncarnation()}})
	return slices.ContainsFunc(pins, func(pin *wire.Pin) bool { return t.stuckPins.problem(pin) == "" })
}
