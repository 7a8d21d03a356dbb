package execute

// Steps with many busy threads can starve the builder that serves them, and then their runs are void. A repeat would
// make the same load, so each gets more room than the run before. See journal/room-for-a-repeat.md.

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A room says how a run is kept from starving its builder. Each includes those before it.
type room int

const (
	usualRoom room = iota
	// apartRoom leaves the builder a processor. If it has only one, such runs take turns, no other starts meanwhile,
	// and the builder serves them in real time if it may.
	apartRoom
	// clearedRoom begins only once the runs with usualRoom have ended, and lasts without any new one.
	clearedRoom
	// loweredRoom is for a builder with one processor that may not. The run gets only what the builder leaves.
	loweredRoom
)

// rooms admits runs to the sandbox.
type rooms struct {
	turn     *semaphore.Weighted // nil if the builder can keep a processor to itself
	realTime bool                // it has only one, and may take real-time priority

	mutex    sync.Mutex
	usual    int           // runs that have usualRoom
	clearing int           // runs that have clearedRoom, or wait for it
	cleared  chan struct{} // is closed when usual falls to zero
}

func newRooms(canSpareProcessor, canServeInRealTime bool) *rooms {
	if canSpareProcessor {
		return new(rooms)
	}
	return &rooms{turn: semaphore.NewWeighted(1), realTime: canServeInRealTime}
}

// most returns the room in which no number of busy threads starves this builder.
func (r *rooms) most() room {
	if r.turn == nil || r.realTime {
		return clearedRoom
	}
	return loweredRoom
}

// enter waits until a run can have at least that room, and returns the one that it has.
func (r *rooms) enter(ctx context.Context, wanted room) (_ room, leave func(), _ error) {
	endTurn := func() {}
	if r.turn != nil {
		if err := r.turn.Acquire(ctx, 1); err != nil {
			return wanted, nil, err
		}
		endTurn = sync.OnceFunc(func() { r.turn.Release(1) })
	}
	given, cleared := r.join(wanted)
	leave = func() {
		r.part(given)
		endTurn()
	}
	if given == usualRoom {
		endTurn()
	} else if cleared != nil {
		select {
		case <-cleared:
		case <-ctx.Done():
			leave()
			return given, nil, ctx.Err()
		}
	}
	return given, leave, nil
}

// join returns what the run must wait for, if anything.
func (r *rooms) join(wanted room) (given room, cleared <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case wanted >= clearedRoom:
		r.clearing++
		return wanted, r.cleared
	case wanted == apartRoom || r.clearing > 0:
		return apartRoom, nil
	}
	if r.usual++; r.usual == 1 {
		r.cleared = make(chan struct{})
	}
	return usualRoom, nil
}

func (r *rooms) part(given room) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if given >= clearedRoom {
		r.clearing--
	} else if given == usualRoom {
		if r.usual--; r.usual == 0 {
			close(r.cleared)
		}
	}
}
