package enrol

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A heldSigner answers once three requests have been under way together, or never if it is paused.
type heldSigner struct {
	signer
	paused   bool
	waiting  *atomic.Int32
	together *atomic.Bool
}

func (s heldSigner) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.Signed, error) {
	if s.waiting.Add(1) == 3 {
		s.together.Store(true)
	}
	defer s.waiting.Add(-1)
	for s.paused || !s.together.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return s.signer.Renew(ctx, request)
}

// A command ends its renewal soon, and would then be left with the wrong scheduler's date.
func TestAPausedSchedulerKeepsNoOtherFromBeingAsked(t *testing.T) {
	const year = 365 * 24 * time.Hour
	farm, waiting, together := rpctest.NewCluster(t, 3, 1), new(atomic.Int32), new(atomic.Bool)
	for i, ahead := range []time.Duration{2 * year, 0, 0} {
		farm.Serve(farm.Schedulers[i], trust.RoleScheduler, rpc.Policy{wire.Credentials_Renew_FullMethodName: {trust.RoleUser}},
			func(to *grpc.Server) {
				wire.RegisterCredentialsServer(to, heldSigner{signer{authority: &farm.Authority, ahead: ahead}, i == 1, waiting, together})
			})
	}
	credential := farm.Credential("ada", trust.RoleUser)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		began := time.Now()
		successor, err := Renew(t.Context(), credential, farm.Schedulers)
		if time.Since(began) >= signerPatience { // a scheduler may have run out of time
			continue
		}
		if err != nil || time.Until(successor.Validity().Issued) > year {
			t.Fatalf("the credential has the wrong scheduler's date, or the error is %v", err)
		}
		return
	}
	t.Fatal("each renewal waited for a scheduler's turn to end")
}
