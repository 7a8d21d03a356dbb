package node

import (
	"context"
	"path"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/rpc"
)

const reportedUsers = 20

// countCalls returns a counter of the node's calls, but for streams, and the option that keeps it.
func countCalls() (prometheus.Collector, grpc.ServerOption) {
	calls := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "quarry_cache_calls_total", Help: "Calls to the node, but for writes of large blobs."}, []string{"method", "caller"})
	return calls, grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		calls.WithLabelValues(path.Base(info.FullMethod), string(rpc.Caller(ctx).Role)).Inc()
		return handler(ctx, request)
	})
}

// Unready implements monitor.Subject.
func (n *node) Unready() string {
	switch {
	case n.blobs.Full():
		return "its disk is full"
	case n.cutOff():
		return "its bucket cannot be used"
	case !n.synced():
		return "it does not yet hold all that it should"
	}
	return ""
}

// Report implements monitor.Subject.
func (n *node) Report(_ context.Context, scrape monitor.Scrape) {
	scrape.Flag("quarry_cache_synced", "Whether the node holds all that it should.", n.synced())
	scrape.Flag("quarry_cache_full", "Whether it has no room for new builds.", n.nearlyFull())
	scrape.Gauge("quarry_cache_damaged_blobs", "Blobs that failed their checksum, and are not yet replaced.", float64(n.blobs.DamagedCount()))
	added := map[string]int64{}
	for user, bytes := range n.accounts.largest(reportedUsers) {
		added[strings.ToValidUTF8(user, "?")] += bytes
	}
	for user, bytes := range added {
		const help = "What the users who have added most have added to it, and has not been collected."
		scrape.Gauge("quarry_cache_added_bytes", help, float64(bytes), monitor.Label{Name: "user", Value: user})
	}
	if n.store != nil {
		scrape.Counter("quarry_cache_syncs_total", "Syncs of small blobs and stamps to its disk.", float64(n.store.Syncs()))
	}
}
