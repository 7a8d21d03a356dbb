package scheduler

import (
	"context"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// setDashboard returns once the ledger has the address for good. "" stands for none.
func (t *term) setDashboard(ctx context.Context, address string) error {
	if address != "" {
		parsed, err := cluster.ParseDashboard(address)
		if err != nil {
			return invalid(err)
		}
		address = parsed.String()
	}
	fact := &wire.Fact{Kind: &wire.Fact_DashboardNamed{DashboardNamed: &wire.DashboardNamed{Url: address}}}
	return t.record(ctx, fact)
}

// pageOf returns the address of a build's page, or "" if the cluster names no dashboard.
func (t *term) pageOf(build string) string {
	if address := t.ledger.State().Dashboard(); address != "" {
		return address + "builds/" + build
	}
	return ""
}
