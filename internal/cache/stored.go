package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// StoredByUser returns the compressed bytes that each user has added to the cache, and that it still holds. A blob
// counts once, however many copies it has. A silent node counts with its last answer, or else as the mean of the others.
// It gives content.ErrUnavailable if no node has ever answered.
func (c *Client) StoredByUser(ctx context.Context) (map[string]int64, error) {
	v, err := c.view()
	if err != nil {
		return nil, err
	}
	nodes := v.serving.nodes
	answers, failures := make([]*wire.AddedResponse, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			ctx, cancel := n.whileMoving(ctx, censusTime)
			defer cancel()
			if answer, err := n.Added(ctx, &wire.AddedRequest{}); err != nil {
				failures[i] = fmt.Errorf("%s: %w", n.name, err)
			} else if len(answer.GetUsers()) == len(answer.GetBytes()) {
				n.added.Store(answer)
			}
			answers[i] = n.added.Load()
		})
	}
	calls.Wait()
	if answers = slices.DeleteFunc(answers, func(a *wire.AddedResponse) bool { return a == nil }); len(answers) == 0 {
		return nil, fmt.Errorf("%w: %w", content.ErrUnavailable, errors.Join(failures...))
	}
	return countOnce(answers, len(nodes)), nil
}

// countOnce takes the answers of some of so many nodes. No node has a blob twice, so the fullest is a lower bound,
// which is exact if each node has every blob.
func countOnce(answers []*wire.AddedResponse, nodes int) map[string]int64 {
	sums, stored, copies := map[string]int64{}, map[string]int64{}, min(placement.Owners, nodes)
	for _, answer := range answers {
		if answer.GetBucket() {
			copies = 1
		}
		for i, name := range answer.GetUsers() {
			user, bytes := string(name), answer.GetBytes()[i]
			sums[user], stored[user] = sums[user]+bytes, max(stored[user], bytes)
		}
	}
	for user, sum := range sums {
		stored[user] = max(stored[user], sum*int64(nodes)/int64(len(answers)*copies))
	}
	return stored
}
