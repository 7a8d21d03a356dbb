package cluster

import (
	"cmp"
	"fmt"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A ClientConfig is the file that QUARRY_CONFIG names.
type ClientConfig struct {
	Version int `json:"version"`
	Members
	SiteCache  SiteCache        `json:"site_cache,omitzero"`
	Credential trust.Credential `json:"credential"`
}

// LoadClientConfig reads and checks a client's file. The credential is checked
// when it is used, so that a wrong one is a refusal and not bad input.
func LoadClientConfig(path string) (*ClientConfig, error) {
	config, err := ReadFile[ClientConfig](path)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(config.validate(), config.SiteCache.validate()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}
