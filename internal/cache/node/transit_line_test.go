package node

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
)

// A writer is a connection that makes one largest write at a time.
type writer struct {
	caller
	room    *transit
	account *inflight.Account
	free    func()
}

func (w *writer) take(now time.Time) bool {
	w.free = w.room.take(&w.caller, w.account, MaxRequestBytes, now)
	return w.free != nil
}

// filledTransit returns the connections that hold one largest write each, and leave no room for another.
func filledTransit(now time.Time) (connect func() *writer, holders []*writer) {
	room, budget := new(transit), newBudget()
	connect = func() *writer { return &writer{room: room, account: budget.Open()} }
	for range transitLimit(MaxRequestBytes, 0, MaxTransitBytes) / MaxRequestBytes {
		holders = append(holders, connect())
		holders[len(holders)-1].take(now)
	}
	return connect, holders
}

func TestBatchesGetRoomInTheOrderInWhichTheyAsked(t *testing.T) {
	now := time.Now()
	connect, holders := filledTransit(now)
	first, second := connect(), connect()
	for range 3 { // they keep their places by trying
		if now = now.Add(placePatience); first.take(now) || second.take(now) {
			t.Fatal("the room was not full")
		}
	}
	holders[0].free()
	if holders[0].take(now) || second.take(now) || !first.take(now) {
		t.Fatal("the room did not go to the first in line")
	}
	holders[1].free()
	if holders[0].take(now) || !second.take(now) {
		t.Fatal("the room did not go to the second in line")
	}
}

func TestAWriterThatHasLeftLosesItsPlace(t *testing.T) {
	now := time.Now()
	connect, holders := filledTransit(now)
	connect().take(now)
	if holders[0].free(); !holders[0].take(now.Add(2 * placePatience)) {
		t.Error("room is still kept for it")
	}
}

func TestAWriterThatGoesByTheKeptRoomLosesItsPlace(t *testing.T) {
	now := time.Now()
	connect, holders := filledTransit(now)
	quick := connect()
	if quick.account.Pass(inflight.In); !quick.take(now) {
		t.Fatal("it got no room")
	}
	if holders[0].free(); !holders[0].take(now) {
		t.Error("common room is kept for it too")
	}
}
