package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestASitesGatewayGetsTimeToFindANewLeader(t *testing.T) {
	for lag, want := range map[time.Duration]string{gatewayWait / 2: "office", time.Hour: ""} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			signed, err := awaitGateways(t.Context(), true, func() (*wire.Certified, error) {
				if time.Since(began) < lag {
					return &wire.Certified{Gateways: []string{"far"}}, nil
				}
				return &wire.Certified{Gateways: []string{"far", "office"}, SiteGateway: "office"}, nil
			})
			if err != nil || signed.GetSiteGateway() != want {
				t.Errorf("with a gateway that is %v late: got %v, %v", lag, signed, err)
			}
		})
	}
}
