package localcluster

import (
	"context"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/wire"
)

// setCells returns once the farm is divided. A cluster that has run before may have another number in its ledger than
// in its schedulers' files.
func (c *Cluster) setCells(ctx context.Context, cells int) error {
	farm, err := client.Connect(c.client)
	if err != nil {
		return err
	}
	defer farm.Close()
	request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_CELLS, Cells: uint32(cells)}
	_, err = farm.Change(ctx, request, func(string) {})
	return err
}
