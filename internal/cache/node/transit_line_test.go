package node

import (
	"testing"
	"time"
)

// filledTransit returns the connections that hold one largest write each, and leave no room for another.
func filledTransit(now time.Time) (room *transit, holders []*caller) {
	room = &transit{budget: newBudget()}
	for range transitLimit(MaxRequestBytes, 0, MaxTransitBytes) / MaxRequestBytes {
		holders = append(holders, new(caller))
		room.take(holders[len(holders)-1], MaxRequestBytes, now)
	}
	return room, holders
}

func TestBatchesGetRoomInTheOrderInWhichTheyAsked(t *testing.T) {
	now := time.Now()
	room, holders := filledTransit(now)
	first, second := new(caller), new(caller)
	for range 3 { // they keep their places by trying
		if now = now.Add(placePatience); room.take(first, MaxRequestBytes, now) || room.take(second, MaxRequestBytes, now) {
			t.Fatal("the room was not full")
		}
	}
	room.free(holders[0], MaxRequestBytes)
	if room.take(holders[0], MaxRequestBytes, now) || room.take(second, MaxRequestBytes, now) || !room.take(first, MaxRequestBytes, now) {
		t.Fatal("the room did not go to the first in line")
	}
	room.free(holders[1], MaxRequestBytes)
	if room.take(holders[0], MaxRequestBytes, now) || !room.take(second, MaxRequestBytes, now) {
		t.Fatal("the room did not go to the second in line")
	}
}

func TestAWriterThatHasLeftLosesItsPlace(t *testing.T) {
	now := time.Now()
	room, holders := filledTransit(now)
	room.take(new(caller), MaxRequestBytes, now)
	if room.free(holders[0], MaxRequestBytes); !room.take(holders[0], MaxRequestBytes, now.Add(2*placePatience)) {
		t.Error("room is still kept for it")
	}
}
