package scheduler

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	maxPinNameBytes = 255
	// pinTries bounds how often stamping may take longer than the retention time.
	pinTries = 3
)

var errNotHeld = status.Error(codes.NotFound, "the cluster does not hold all of that: put or build it again")

// pinning serves the calls that keep content.
type pinning struct {
	wire.UnimplementedPinningServer
	scheduler *scheduler
}

// Vouch implements wire.PinningServer. A cache node repairs itself only once the ledger has its new incarnation,
// so one that restarts after this finds the whole upload on the others.
func (p pinning) Vouch(ctx context.Context, request *wire.VouchRequest) (*wire.VouchResponse, error) {
	response := new(wire.VouchResponse)
	return response, p.scheduler.lead(ctx, func(ctx context.Context, t *term) error {
		receipts := request.GetReceipts()
		if response.Stale = t.ledger.State().Stale(receipts); !response.Stale {
			if err := t.recordTallies(ctx, receipts); err != nil {
				return err
			}
			response.Stale = t.ledger.State().Stale(receipts) // a node that has started since may not hear of them
		}
		return t.ledger.Confirm(ctx)
	})
}

func (t *term) recordTallies(ctx context.Context, receipts []*wire.Receipt) error {
	merged, _ := content.MergeReceipts(wire.ToReceipts(receipts)) // so that a caller cannot make the fact large
	_, err := await(ctx, t, func(reply func(bool)) {
		t.leader.RecordTallies(wire.FromReceipts(merged), func() { reply(true) })
	})
	return err
}

// AddPin implements wire.PinningServer.
func (p pinning) AddPin(ctx context.Context, asked *wire.Pin) (added *wire.Pin, err error) {
	_, stored := recipe.ParseStored(recipe.FormatStored(asked.Node()))
	if length := len(asked.GetName()); length == 0 || length > maxPinNameBytes {
		return nil, status.Errorf(codes.InvalidArgument, "a pin's name must have 1 to %d bytes", maxPinNameBytes)
	} else if stored == (asked.GetBuild() != "") {
		return nil, status.Error(codes.InvalidArgument, "a pin keeps either a build, or a file or directory")
	}
	if err := p.scheduler.checkFits(asked); err != nil {
		return nil, err
	}
	pin := &wire.Pin{Build: asked.GetBuild()}
	if node := asked.Node(); stored {
		node.Target = ""
		pin = wire.PinOf(node)
	}
	pin.Name, pin.Owner, pin.Time = asked.GetName(), rpc.Caller(ctx).Name, time.Now().UnixMicro()
	err = p.scheduler.lead(ctx, func(ctx context.Context, t *term) error {
		for tries := 0; ; tries++ {
			switch added = t.ledger.State().Pin(pin.GetName()); {
			case added != nil && added.KeepsAs(pin) && tries == 0:
				if err := t.pinAgain(ctx, added); err != nil {
					return err
				}
				continue
			case added != nil:
				return t.ledger.ConfirmWitnessed(ctx)
			case len(t.ledger.State().Pins()) >= wire.MaxPins:
				return status.Errorf(codes.InvalidArgument, "a cluster may have %d pins at most", wire.MaxPins)
			case tries == pinTries:
				return status.Error(codes.FailedPrecondition, "stamping all that takes longer than the retention time")
			}
			if err := t.tryPin(ctx, pin); err != nil {
				return err
			}
		}
	})
	if err == nil && !added.KeepsAs(pin) {
		return nil, status.Errorf(codes.InvalidArgument,
			"%s has pinned something else as %q: unpin that, or choose another name", added.GetOwner(), pin.GetName())
	}
	return added, err
}

func (t *term) tryPin(ctx context.Context, pin *wire.Pin) error {
	if pin.GetBuild() != "" {
		record, _, err := t.find(ctx, pin.GetBuild())
		if err != nil {
			return err
		}
		pin.BuildIndex = record.GetAcceptedIndex()
	}
	pin, gone, err := t.renew(ctx, pin)
	if errors.Is(err, query.ErrNoRoom) {
		return status.Errorf(codes.InvalidArgument, "that cannot be pinned: %v", err)
	} else if err != nil {
		return err
	} else if gone {
		return errNotHeld
	}
	return t.changePin(ctx, &wire.Fact{Kind: &wire.Fact_PinAdded{PinAdded: pin}})
}

// pinAgain answers a repeated call by what the cache holds now, and not by the last renewal.
func (t *term) pinAgain(ctx context.Context, held *wire.Pin) error {
	gone, err := t.recordRenewal(ctx, held)
	if err == nil && gone {
		return errNotHeld
	}
	return err
}

func (t *term) changePin(ctx context.Context, fact *wire.Fact) error {
	fact.Stamped = wire.FromReceipts(t.shard.Stamped())
	_, err := await(ctx, t, func(reply func(state.Verdict)) { t.leader.ChangePin(fact, reply) })
	return err
}

// RemovePin implements wire.PinningServer.
func (p pinning) RemovePin(ctx context.Context, asked *wire.Pin) (pin *wire.Pin, err error) {
	err = p.scheduler.lead(ctx, func(ctx context.Context, t *term) error {
		pin = t.ledger.State().Pin(asked.GetName())
		if pin != nil && mayActFor(rpc.Caller(ctx), []byte(pin.GetOwner())) {
			if err := t.changePin(ctx, &wire.Fact{Kind: &wire.Fact_PinRemoved{PinRemoved: pin}}); err != nil {
				return err
			}
			return t.gateways.outwait(ctx)
		} else if err := t.ledger.Confirm(ctx); err != nil {
			return err
		} else if pin != nil {
			return status.Errorf(codes.PermissionDenied, "the pin %q belongs to %q", pin.GetName(), pin.GetOwner())
		}
		return status.Errorf(codes.NotFound, "there is no pin %.300q: 'quarry pins' lists them", asked.GetName())
	})
	return pin, err
}

// Pins implements wire.PinningServer.
func (p pinning) Pins(ctx context.Context, _ *wire.PinsRequest) (*wire.PinList, error) {
	list := new(wire.PinList)
	return list, p.scheduler.lead(ctx, func(ctx context.Context, t *term) error {
		list.Pins = t.checkedPins(ctx)
		return t.ledger.Confirm(ctx)
	})
}
