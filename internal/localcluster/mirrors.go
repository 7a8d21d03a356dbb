package localcluster

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/version"
)

// A cluster that the last release has left takes the new protocol soon after it starts.
const (
	protocolPatience = 20 * time.Second
	protocolPoll     = 50 * time.Millisecond
)

func (c *Cluster) setFetchFrom(ctx context.Context, prefixes []string) error {
	farm, err := client.Connect(c.client)
	if err != nil {
		return err
	}
	defer farm.Close()
	for start := time.Now(); ; time.Sleep(protocolPoll) {
		switch status, err := farm.Status(ctx); {
		case err != nil || slices.Equal(status.GetFetchFrom(), prefixes):
			return err
		case status.GetProtocol() >= version.Protocol || time.Since(start) > protocolPatience:
			return farm.SetFetchFrom(ctx, prefixes)
		}
	}
}
