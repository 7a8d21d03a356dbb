package scheduler

// A stamp in a bucket is a copy, so no pin can be renewed in one that is past its quota. The pins then hold the
// horizon back, and nothing would ever make room. So the leader names their blobs, and has all else collected.

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// sparingRest is the pause after a try that has not come as far as it should.
const sparingRest = 10 * time.Second

// sparePins runs until the term ends.
func (t *term) sparePins() {
	var done content.Period
	for sleep(t.ctx, renewalPoll) == nil {
		horizon, pins := t.ledger.State().HorizonWithoutPins()
		nodes := slices.DeleteFunc(t.roster.Members().ServingCaches(), func(member cluster.Member) bool {
			return !t.caches.Report(member.Name).Answer.GetBucket()
		})
		if horizon <= done || len(pins) == 0 || len(nodes) == 0 || !t.ledger.State().RecordsPinLists() {
			continue
		}
		if err := t.collectAround(nodes[rand.N(len(nodes))], pins, horizon); err == nil {
			done = horizon
		} else if t.ctx.Err() == nil {
			slog.Warn("could not collect the bucket around the pins", "error", err)
			_ = sleep(t.ctx, sparingRest)
		}
	}
}

func (t *term) collectAround(node cluster.Member, pins []*wire.Pin, horizon content.Period) error {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	if err := t.ledger.Confirm(ctx); err != nil {
		return err
	}
	connection, err := rpc.Dial(t.config.Credential, node, trust.RoleCache)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := wire.NewCacheKeeperClient(connection).CollectAround(ctx)
	if err != nil {
		return err
	}
	send := func(refs []content.Ref) error {
		digests, _ := wire.PackRefs(refs)
		return stream.Send(&wire.PinnedBlobs{Digests: digests})
	}
	var unnamed error
	for _, pin := range pins {
		name := func(asker shard.Asker) error { return t.shard.Pinned(ctx, asker, t, pin, send) }
		if err := t.forPin(ctx, t.storeForQuestions(), name); err != nil { // it keeps all that it may rely on
			horizon, unnamed = min(horizon, content.Period(pin.GetPeriod()).Oldest()), err
		}
	}
	_ = stream.Send(&wire.PinnedBlobs{Horizon: uint32(horizon)}) // the next call returns its error
	_, err = stream.CloseAndRecv()
	return cmp.Or(err, unnamed)
}
