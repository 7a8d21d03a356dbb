package cluster

import (
	"errors"
	"fmt"
	"net"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// ServeAt sets the address at which users reach a gateway, and has it listen there.
func (c *NodeConfig) ServeAt(address string) { c.Address, c.Listen = address, listenAddress(address) }

// CheckGatewayAddress says why users could not reach a gateway at an address, or returns nil.
func CheckGatewayAddress(address string) error {
	if host, _, _ := net.SplitHostPort(address); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q is not a HOST:PORT that users can connect to", address)
	}
	return validateAddress(address)
}

func (c *NodeConfig) validateGateway() error {
	if c.Role != trust.RoleGateway {
		if c.Address != "" {
			return badSetting("address", errors.New("it has an effect only in the gateways' files"))
		}
		return nil
	}
	if err := CheckGatewayAddress(c.Address); err != nil {
		return badSetting("address", err)
	}
	if err := validateAddress(c.Listen); err != nil {
		return badSetting("listen", err)
	}
	return nil
}
