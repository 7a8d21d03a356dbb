package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// gatewaySilence is how long after its last call a gateway counts as up. It calls five times a second.
	gatewaySilence = time.Second
	// gatewayMemory is how long it is listed. So one that has died shows in a status for a while, and one that was
	// retired goes by itself.
	gatewayMemory = 15 * time.Minute
)

var gatewaysPolicy = rpc.Policy{
	wire.Actions_ServiceDesc.ServiceName:      {trust.RoleGateway},
	wire.Actions_Certify_FullMethodName:       {trust.RoleGateway, trust.RoleUser},
	wire.Scheduler_WatchLeader_FullMethodName: {trust.RoleGateway},
	wire.Changes_Members_FullMethodName:       {trust.RoleGateway},
	wire.Credentials_Renew_FullMethodName:     {trust.RoleGateway},
	wire.Pinning_Vouch_FullMethodName:         {trust.RoleGateway, trust.RoleUser},
	wire.Relay_ServiceDesc.ServiceName:        {trust.RoleGateway},
}

// gateways is what this process has heard from them while it led. Its zero value is ready.
type gateways struct {
	mu    sync.Mutex
	calls map[string]gatewayCall // the last of each
	// promised is when an outlook may last have been given, here or by an earlier leader.
	promised time.Time
}

type gatewayCall struct {
	address string
	at      time.Time
	lists   *sentLists
}

func (g *gateways) promise() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.promised = time.Now()
}

func (g *gateways) hear(name, address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.calls == nil {
		g.calls = map[string]gatewayCall{}
	}
	g.calls[name] = gatewayCall{address, time.Now(), cmp.Or(g.calls[name].lists, new(sentLists))}
}

func (g *gateways) last(name string) gatewayCall {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.calls[name]
}

func (g *gateways) listsOf(name string) *sentLists {
	return cmp.Or(g.last(name).lists, new(sentLists))
}

// outwait returns once no gateway goes by an outlook from before the call.
func (g *gateways) outwait(ctx context.Context) error {
	g.mu.Lock()
	left := wire.OutlookLife - time.Since(g.promised)
	g.mu.Unlock()
	return sleep(ctx, left)
}

// list returns all of them, and the addresses of those that are up.
func (g *gateways) list() (nodes []*wire.NodeStatus, addresses []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.calls, func(_ string, call gatewayCall) bool { return time.Since(call.at) > gatewayMemory })
	for _, name := range slices.Sorted(maps.Keys(g.calls)) {
		up := time.Since(g.calls[name].at) < gatewaySilence
		if nodes = append(nodes, &wire.NodeStatus{Name: name, Role: string(trust.RoleGateway), Up: up, Synced: up}); up {
			addresses = append(addresses, g.calls[name].address)
		}
	}
	slices.Sort(addresses)
	return nodes, slices.Compact(addresses)
}

// Outlook implements wire.ActionsServer.
func (a actions) Outlook(ctx context.Context, request *wire.OutlookRequest) (*wire.ClusterOutlook, error) {
	outlook := &wire.ClusterOutlook{MayHaveBucket: a.s.mayHaveBucket()}
	return outlook, a.s.lead(ctx, func(ctx context.Context, t *term) (err error) {
		if t.gateways.promise(); request.GetAddress() != "" {
			t.gateways.hear(rpc.Caller(ctx).Name, request.GetAddress())
		}
		if err := t.ledger.Leads(ctx); err != nil {
			return err
		}
		outlook.Settled, err = ask(ctx, t, t.leader.ImagesSettled)
		state := t.ledger.State()
		outlook.Term, outlook.Images = t.number, state.Images()
		// The floor is read after the images, since a fall to an outdated one renews it.
		outlook.Epoch = fmt.Append(nil, t.number, len(state.Rules()), state.Floor().Index, state.Period(),
			t.shard.Memo().Graphs.Epoch())
		var roots []content.Entry
		for _, pin := range state.Pins() {
			if node := pin.Node(); node.Kind == content.KindDirectory {
				roots = append(roots, content.Entry{Name: string(pin.GetName()), Node: node})
			}
		}
		t.gateways.listsOf(rpc.Caller(ctx).Name).tell(outlook, request.GetLists(), roots, t.revocations())
		return err
	})
}

// Certify implements wire.ActionsServer. Any scheduler signs for a gateway, so that no one clock decides the date.
func (a actions) Certify(ctx context.Context, request *wire.CertifyRequest) (*wire.Certified, error) {
	if a.s.config.Authority == nil {
		return nil, errNoAuthority
	}
	authority, certificate, err := a.s.config.Authority.SignForGateways(
		rpc.CallerCertificate(ctx), request.GetKey(), request.GetHost(), a.s.config.Credential.DatesAt(time.Now()).Issued)
	if err != nil {
		return nil, invalid(err)
	}
	signed := &wire.Certified{Authority: authority, Certificate: certificate}
	if rpc.Caller(ctx).Role == trust.RoleGateway {
		return signed, nil
	}
	return signed, a.s.lead(ctx, func(context.Context, *term) error {
		_, signed.Gateways = a.s.gateways.list()
		signed.SiteGateway = a.s.gateways.last(request.GetSite()).address
		return nil
	})
}
