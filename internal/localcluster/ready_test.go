package localcluster

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A tardyFounder is ready once, and then not for longer than one offer lasts.
type tardyFounder struct {
	wire.UnimplementedRejoinServer
	pressed atomic.Pointer[time.Time]
	founded func()
}

func (f *tardyFounder) Found(_ context.Context, request *wire.FoundRequest) (*wire.FoundReport, error) {
	granted := request.GetIncarnation() == 1
	if granted {
		f.pressed.CompareAndSwap(nil, new(time.Now()))
	}
	pressed := f.pressed.Load()
	recovered := pressed != nil && time.Since(*pressed) > 11*time.Second
	if granted && recovered {
		f.founded()
	}
	return &wire.FoundReport{Incarnation: 1, Ready: pressed == nil || recovered, Begun: granted && recovered}, nil
}

func TestOfferThatWasCutShortIsMadeAgain(t *testing.T) {
	t.Parallel()
	farm := rpctest.NewCluster(t, 1, 1)
	founded := make(chan struct{})
	founder := &tardyFounder{founded: sync.OnceFunc(func() { close(founded) })}
	farm.Serve(farm.Schedulers[0], trust.RoleScheduler, ledger.Policy, func(server *grpc.Server) { wire.RegisterRejoinServer(server, founder) })
	c := &Cluster{layout: layout(t.TempDir()), client: &cluster.ClientConfig{Credential: farm.Credential("ada", trust.RoleAdmin)}}
	link, err := failover.Follow(c.client.Credential, farm.Schedulers)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	stop, err := c.offerPermits(t.Context(), link, false)
	if err != nil {
		t.Fatal(err)
	}
	select {
	case <-founded:
		go stop() // it waits for a leader, which this scheduler never names
	case <-time.After(2 * time.Minute):
		t.Error("the permit was not offered again")
	}
}
