package cluster

import (
	"errors"
	"fmt"

	"golang.org/x/net/http/httpguts"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/mirror"
)

// A Mirror has the credential that a builder sends with each request of a fetch below one prefix.
type Mirror struct {
	Prefix string `json:"prefix"`
	// Authorization is the value of that header, such as "Bearer TOKEN".
	Authorization string `json:"authorization"`
}

func (c *NodeConfig) validateMirrors() error {
	if len(c.Mirrors) > 0 && c.Role != trust.RoleBuilder {
		return errors.New("it has an effect only in the builders' files")
	}
	for i, m := range c.Mirrors {
		if _, err := mirror.ParsePrefix(m.Prefix); err != nil {
			return fmt.Errorf("the prefix of mirror %d is bad: %w", i+1, err)
		}
		if m.Authorization == "" || !httpguts.ValidHeaderFieldValue(m.Authorization) {
			return fmt.Errorf(`the "authorization" of mirror %d is missing, or is not one line of text`, i+1)
		}
	}
	return nil
}
