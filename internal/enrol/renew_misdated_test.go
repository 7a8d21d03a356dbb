package enrol

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestARenewalGoesBackFromALeadersDateButNotFromAProvenOne(t *testing.T) {
	farm := rpctest.NewCluster(t, 1, 1)
	policy := rpc.Policy{wire.Credentials_Renew_FullMethodName: {trust.RoleUser}}
	farm.Serve(farm.Schedulers[0], trust.RoleScheduler, policy, func(to *grpc.Server) {
		wire.RegisterCredentialsServer(to, signer{authority: &farm.Authority})
	})
	grant, ahead := farm.Credential("ada", trust.RoleUser).Grant(), time.Now().Add(30*24*time.Hour)
	for renews, passed := range map[bool]time.Time{true: time.Now().Add(-time.Hour), false: ahead} {
		key := trust.NewKey()
		certificate, err := farm.Authority.Sign(grant, key.Public(), trust.Dates{Issued: ahead, Passed: passed})
		if err != nil {
			t.Fatal(err)
		}
		for late := true; late; { // a try may run out of time
			began := time.Now()
			_, err = Renew(t.Context(), key.Credential(farm.Authority.Certificate, certificate), farm.Schedulers)
			late = time.Since(began) >= signerPatience
		}
		if renews != (err == nil) {
			t.Errorf("with proof of %v: %v", passed, err)
		}
	}
}
