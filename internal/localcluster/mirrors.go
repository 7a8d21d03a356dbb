package localcluster

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/client"
)

func (c *Cluster) setFetchFrom(ctx context.Context, prefixes []string) error {
	farm, err := client.Connect(c.client)
	if err != nil {
		return err
	}
	defer farm.Close()
	if status, err := farm.Status(ctx); err != nil || slices.Equal(status.GetFetchFrom(), prefixes) {
		return err
	}
	return farm.SetFetchFrom(ctx, prefixes)
}
