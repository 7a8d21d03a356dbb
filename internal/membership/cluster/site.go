package cluster

import (
	"cmp"
	"errors"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A SiteCache names a gateway that keeps content for those near it, and the address of its site_listen.
// With one, a blob crosses a slow link once for all readers. Unset, since beside the cache nodes it only adds a hop.
// Set it for the builders and users of a distant office. See journal/second-office.md.
type SiteCache struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

func (s SiteCache) validate() error {
	gateway := trust.Identity{Name: s.Name, Role: trust.RoleGateway}
	if err := cmp.Or(gateway.Validate(), validateAddress(s.Address)); err != nil && s != (SiteCache{}) {
		return badSetting("site_cache", err)
	}
	return nil
}

func (c *NodeConfig) validateSite() error {
	switch {
	case c.SiteCache != SiteCache{} && c.Role != trust.RoleBuilder:
		return badSetting("site_cache", errors.New("it has an effect only in the files of builders and users"))
	case c.SiteListen != "" && c.Role != trust.RoleGateway:
		return badSetting("site_listen", errors.New("it has an effect only in the gateways' files"))
	case c.SiteListen != "" && validateAddress(c.SiteListen) != nil:
		return badSetting("site_listen", validateAddress(c.SiteListen))
	}
	return c.SiteCache.validate()
}
