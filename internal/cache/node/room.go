package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/shares"
)

const (
	roomSamplesPerDay = 96
	// warningDays is how far ahead a node says that it will be full.
	warningDays = 4
)

func (n *node) nearlyFull() bool { return n.store != nil && n.store.NearlyFull() }

// room is without bound in a bucket, and if the disk does not tell.
func (n *node) room() shares.Room {
	if n.store != nil {
		if usage, err := n.diskUsage(); err == nil {
			return disk.RoomOf(usage)
		}
	}
	return shares.Room{Free: 1 << 60}
}

// forecastRoom keeps daysLeft, until ctx ends.
func (n *node) forecastRoom(ctx context.Context) {
	for spare := []int64(nil); sleep(ctx, 24*time.Hour/roomSamplesPerDay); {
		if usage, err := n.diskUsage(); err == nil {
			spare = append(spare[max(0, len(spare)+1-2*roomSamplesPerDay):], disk.Spare(usage))
			n.daysLeft.Store(daysLeft(spare))
		}
	}
}

// daysLeft returns in how many days the spare room will be gone, or 0 if not within warningDays. Use and collection
// make the room swing within each day, so it compares each day's low point.
func daysLeft(spare []int64) int32 {
	if len(spare) < 2*roomSamplesPerDay {
		return 0
	}
	yesterday, today := slices.Min(spare[:roomSamplesPerDay]), slices.Min(spare[roomSamplesPerDay:])
	if today <= 0 || today > warningDays*(yesterday-today) {
		return 0
	}
	return int32(math.Ceil(float64(today) / float64(yesterday-today)))
}
