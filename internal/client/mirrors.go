package client

import (
	"context"

	"github.com/quarrylabs/quarry/internal/wire"
)

// SetFetchFrom replaces the prefixes below which fetch steps may download. It takes an admin's credential.
func (c *Client) SetFetchFrom(ctx context.Context, prefixes []string) error {
	request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_FETCH_FROM, Prefixes: prefixes}
	_, err := c.Change(ctx, request, func(string) {})
	return err
}
