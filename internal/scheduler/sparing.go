package scheduler

// A stamp in a bucket is a copy, so no pin can be renewed in one that is past its quota. The pins then hold the
// horizon back, and nothing would ever make room. So the leader names their blobs, and has all else collected.
// Nobody can name what is below a directory that cannot be read, so such a pin keeps the folders of its last renewal.

import (
	"cmp"
	"context"
	"fmt"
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

// A pinRenewal names one renewal of one pin.
type pinRenewal struct {
	index  uint64
	period uint32 // in which it began
}

// renewalEnds has the period in which each renewal was first seen in the ledger, and so the latest stamp that it gave.
type renewalEnds map[pinRenewal]uint32

func renewalOf(pin *wire.Pin) pinRenewal { return pinRenewal{pin.GetIndex(), pin.GetPeriod()} }

// isBoundedByRenewal reports whether a pin's last renewal found all that it keeps. A build's content can come later.
func isBoundedByRenewal(pin *wire.Pin) bool {
	return pin.GetBuild() == "" && pin.Size != nil && !pin.GetLost()
}

// after returns the ends of the pins that there are now. present must have been read after those.
func (e renewalEnds) after(pins []*wire.Pin, present content.Period) renewalEnds {
	next := renewalEnds{}
	for _, pin := range pins {
		if end, seen := e[renewalOf(pin)]; isBoundedByRenewal(pin) && seen {
			next[renewalOf(pin)] = end
		} else if isBoundedByRenewal(pin) {
			next[renewalOf(pin)] = uint32(present)
		}
	}
	return next
}

// periodsOf returns those whose folders have all of a pin's blobs, or nil if that is not known.
func (e renewalEnds) periodsOf(pin *wire.Pin) (periods []uint32) {
	end, seen := e[renewalOf(pin)]
	for period := uint32(content.Period(pin.GetPeriod()).Oldest()); seen && period <= end; period++ {
		periods = append(periods, period)
	}
	return periods
}

// sparesFolders reports whether the cache may be a bucket whose nodes can all be told to leave some folders.
func (t *term) sparesFolders() bool { return t.ledger.State().Protocol() >= 11 && t.mayHaveBucket() }

// sparePins runs until the term ends.
func (t *term) sparePins() {
	var done content.Period
	var ends renewalEnds
	for sleep(t.ctx, renewalPoll) == nil {
		horizon, pins := t.ledger.State().HorizonWithoutPins()
		if t.sparesFolders() {
			all := t.ledger.State().Pins()
			ends = ends.after(all, t.ledger.State().Period())
		}
		nodes := slices.DeleteFunc(t.roster.Members().ServingCaches(), func(member cluster.Member) bool {
			return !t.caches.Report(member.Name).Answer.GetBucket()
		})
		if horizon <= done || len(pins) == 0 || len(nodes) == 0 || !t.ledger.State().RecordsPinLists() {
			continue
		}
		if err := t.collectAround(nodes[rand.N(len(nodes))], pins, ends, horizon); err == nil {
			done = horizon
		} else if t.ctx.Err() == nil {
			slog.Warn("could not collect the bucket around the pins", "error", err)
			_ = sleep(t.ctx, sparingRest)
		}
	}
}

func (t *term) collectAround(node cluster.Member, pins []*wire.Pin, ends renewalEnds, horizon content.Period) error {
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
		store, periods := t.storeForQuestions(), ends.periodsOf(pin)
		if periods != nil {
			store.Store = hastyStore{store.Store}
		}
		if err := t.forPin(ctx, store, name); err != nil { // it keeps all that it may rely on
			if unnamed = err; periods == nil {
				horizon = min(horizon, content.Period(pin.GetPeriod()).Oldest())
			} else if err := stream.Send(&wire.PinnedBlobs{Periods: periods}); err != nil {
				return err
			}
		}
	}
	_ = stream.Send(&wire.PinnedBlobs{Horizon: uint32(horizon)}) // the next call returns its error
	_, err = stream.CloseAndRecv()
	return cmp.Or(err, unnamed)
}

// A hastyStore fails at the first sign of a miss, whose proof takes a minute if the object cannot be read.
type hastyStore struct{ content.Store }

func (s hastyStore) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	err := s.Store.Fetch(ctx, refs, receive)
	if isMissing(err) {
		return fmt.Errorf("%w: %s", content.ErrUnavailable, err.Error()) // not wrapped, since it proves no loss
	}
	return err
}
