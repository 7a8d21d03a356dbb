package client

import (
	"context"

	"github.com/quarrylabs/quarry/internal/wire"
)

// SetDashboard names the address of the company's dashboard, or none. It takes an admin's credential.
func (c *Client) SetDashboard(ctx context.Context, address string) error {
	request := &wire.ChangeRequest{Action: wire.ChangeRequest_ACTION_SET_DASHBOARD, Address: address}
	_, err := c.Change(ctx, request, func(string) {})
	return err
}

// PageOf returns the address of the page of the build that this client last submitted, if that has this id and the
// cluster names a dashboard. Otherwise it returns "".
func (c *Client) PageOf(id string) string {
	if last := c.accepted.Load(); last.GetId() == id {
		return last.GetUrl()
	}
	return ""
}
