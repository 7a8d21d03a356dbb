package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Usage returns what the farm has done in the last window, with so many rows in each list of steps and of labels.
func (c *Client) Usage(ctx context.Context, window time.Duration, rows int) (*wire.FarmUsage, error) {
	request := &wire.UsageRequest{Minutes: int64(window / time.Minute), Window: window.Microseconds(), Rows: int32(rows)}
	return question(ctx, c, wire.InsightClient.Usage, request)
}

// AddStoredBytes gives each user the bytes that the cache holds of theirs now, and adds the users who have only those.
func (c *Client) AddStoredBytes(ctx context.Context, usage *wire.FarmUsage) error {
	stored, err := c.store.StoredByUser(ctx)
	for _, row := range usage.GetUsers() {
		row.StoredBytes = stored[string(row.GetUser())]
		delete(stored, string(row.GetUser()))
	}
	for _, user := range slices.Sorted(maps.Keys(stored)) {
		if user != "" && stored[user] > 0 {
			usage.Users = append(usage.Users, &wire.UserUsage{User: []byte(user), StoredBytes: stored[user]})
		}
	}
	return err
}
