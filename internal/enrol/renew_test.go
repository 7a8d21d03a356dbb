package enrol

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A signer is on the user's machine, whose clock is ahead. It takes the middle one of three times, as a scheduler does.
type signer struct {
	wire.UnimplementedCredentialsServer
	authority *trust.Authority
	ahead     time.Duration
}

func (s signer) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.Signed, error) {
	asked, wall, proven := time.Unix(request.GetTime(), 0).Add(s.ahead), time.Now().Add(s.ahead), time.Now()
	dates := trust.DatedAt(slices.SortedFunc(slices.Values([]time.Time{asked, wall, proven}), time.Time.Compare)[1])
	certificate, err := s.authority.Sign(trust.GrantOf(rpc.CallerCertificate(ctx)), request.GetKey(), dates)
	return &wire.Signed{Certificate: certificate}, err
}

func TestOneSchedulersClockDoesNotDateAUsersRenewal(t *testing.T) {
	const year = 365 * 24 * time.Hour
	farm := rpctest.NewCluster(t, 3, 1)
	var servers []*grpc.Server
	for i, ahead := range []time.Duration{2 * year, 0, 0} {
		servers = append(servers, farm.Serve(farm.Schedulers[i], trust.RoleScheduler, rpc.Policy{wire.Credentials_Renew_FullMethodName: {trust.RoleUser}},
			func(to *grpc.Server) {
				wire.RegisterCredentialsServer(to, signer{authority: &farm.Authority, ahead: ahead})
			}))
	}
	credential := farm.Credential("ada", trust.RoleUser)
	// renew passes over a try in which a scheduler may have run out of time.
	renew := func() time.Time {
		for {
			began := time.Now()
			successor, err := Renew(t.Context(), credential, farm.Schedulers)
			if time.Since(began) >= signerPatience {
				continue
			}
			if err != nil {
				t.Fatal(err)
			}
			return successor.Validity().Issued
		}
	}
	for range 40 {
		if issued := renew(); time.Until(issued) > year {
			t.Fatalf("the credential is dated %v", issued)
		}
	}
	servers[0].Stop()
	servers[1].Stop()
	for deadline := time.Now().Add(time.Minute); ; {
		if _, err := Renew(t.Context(), credential, farm.Schedulers); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("one scheduler is not enough: %v", err)
		}
	}
}

func TestAWrongClockDoesNotDateARenewalWhileNoOtherSchedulerAnswers(t *testing.T) {
	renewAtTheUsersMachine(t, 3)
}

func TestAWrongClockDoesNotDateARenewalAtTheOnlyScheduler(t *testing.T) {
	testkit.KnownLimit(t, "one-machines-clock", "the credential is dated")
	renewAtTheUsersMachine(t, 1)
}

// renewAtTheUsersMachine runs only the first of the schedulers, which shares the user's wrong clock.
func renewAtTheUsersMachine(t *testing.T, schedulers int) {
	const year = 365 * 24 * time.Hour
	farm := rpctest.NewCluster(t, schedulers, 1)
	farm.Serve(farm.Schedulers[0], trust.RoleScheduler, rpc.Policy{wire.Credentials_Renew_FullMethodName: {trust.RoleUser}},
		func(to *grpc.Server) {
			wire.RegisterCredentialsServer(to, signer{authority: &farm.Authority, ahead: 2 * year})
		})
	for credential := farm.Credential("ada", trust.RoleUser); ; {
		began := time.Now()
		successor, err := Renew(t.Context(), credential, farm.Schedulers)
		if err == nil && time.Until(successor.Validity().Issued) > year {
			t.Fatalf("the credential is dated %v", successor.Validity().Issued)
		}
		if err == nil {
			return
		} else if time.Since(began) < signerPatience { // or else it may have run out of time
			t.Fatal(err)
		}
	}
}
