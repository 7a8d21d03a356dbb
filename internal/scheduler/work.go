package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

type builderStream struct {
	outbox *mailbox[*wire.LeaderMessage]
	hangUp context.CancelFunc
}

func (b *builderStream) Send(message *wire.LeaderMessage) { b.outbox.put(message) }
func (b *builderStream) HangUp()                          { b.hangUp() }

var errEpochEnded = status.Error(codes.Unavailable, "the builder's cell has begun anew")

// Work implements wire.DispatchServer.
func (s *scheduler) Work(stream wire.Dispatch_WorkServer) error {
	ctx, hangUp := context.WithCancel(stream.Context())
	defer hangUp()
	hello := &wire.BuilderMessage{}
	if err := wire.ReceivePieces(stream, hello, func() {}); err != nil {
		return err
	}
	screen(hello, s.ledger.State().Protocol())
	c, err := s.cellOfBuilder(ctx)
	if err != nil {
		return err
	}
	defer context.AfterFunc(c.ctx, hangUp)()
	name, b := rpc.Caller(ctx).Name, &builderStream{outbox: newMailbox[*wire.LeaderMessage](), hangUp: hangUp}
	var connection cell.Connection // the loop's own
	defer c.post(func() { c.Links.Disconnect(connection) })
	grant := trust.GrantOf(rpc.CallerCertificate(ctx))
	refusal, err := ask(ctx, c, func() (err error) {
		connection, err = c.ConnectBuilder(name, string(grant.Group), b, hello)
		return err
	})
	if errors.Is(refusal, cell.ErrNameTaken) {
		return errNameTaken(grant)
	} else if refusal != nil || err != nil {
		return errEpochEnded
	}

	quiet, heard := time.NewTimer(fleet.QuietAfter), newSignal()
	underWay := func() {
		quiet.Reset(fleet.QuietAfter)
		c.post(func() { c.Links.HearPiece(connection) })
	}
	go excuseWhileNarrow(ctx, heard, underWay)
	// Neither Recv nor Send heeds ctx, but both end when this call returns.
	go func() {
		defer hangUp()
		for {
			message := &wire.BuilderMessage{}
			if wire.ReceivePieces(stream, message, func() { heard.raise(); underWay() }) != nil {
				return
			}
			s.counters.fromBuilders.Inc()
			heard.raise()
			quiet.Reset(fleet.QuietAfter)
			screen(message, s.ledger.State().Protocol())
			c.post(func() { c.HearBuilder(connection, message) })
		}
	}()
	go func() {
		defer hangUp()
		b.carry(ctx, isLargeFarm, func(message *wire.LeaderMessage) error {
			s.counters.toBuilders.Inc()
			for _, part := range message.Parts() {
				if err := wire.SendInPieces(stream, part); err != nil {
					return err
				}
			}
			return nil
		})
	}()
	// A relay's machine answers for the builder's, but closes the connection if that leaves packets unacknowledged for 5 s.
	var relayed bool // as of the last probe, since the builder's other calls end with this one
	b.probeWhileQuiet(ctx, quiet, func(acknowledged bool) {
		if relayed = s.builders.usesRelay(name); relayed && acknowledged && s.missesAVoter() {
			c.post(func() { c.Links.RelayIsSilent(connection) })
		} else {
			c.post(func() { c.Links.Probed(connection, acknowledged) })
		}
	})
	if rpc.IsClosed(ctx) {
		c.post(func() { c.Links.Severed(connection, relayed) })
	}
	return status.Error(codes.Unavailable, "the leader gave up on this stream")
}

// missesAVoter reports whether a scheduler that may be a builder's relay is silent.
func (s *scheduler) missesAVoter() bool {
	return slices.ContainsFunc(s.ledger.Peers(), func(peer ledger.PeerStatus) bool { return peer.State.Votes() && !peer.Up })
}

// probeInterval leaves a stopped process's socket with room for the probes of several seconds.
const probeInterval = 500 * time.Millisecond

// probeWhileQuiet tells whether a builder's machine acknowledges packets, whenever the timer says that the builder is silent, until ctx ends.
// It tells nothing of a probe that may not have left, as when this process is starved.
func (b *builderStream) probeWhileQuiet(ctx context.Context, quiet *time.Timer, tell func(acknowledged bool)) {
	for {
		if _, err := receive(ctx, quiet.C); err != nil {
			return
		}
		quiet.Reset(probeInterval)
		before, _ := rpc.Acknowledged(ctx)
		b.Send(&wire.LeaderMessage{Padding: make([]byte, wire.PacketBytes)})
		if sleep(ctx, probeInterval) == nil {
			if after, full := rpc.Acknowledged(ctx); full || after >= before+wire.PacketBytes {
				tell(true)
			} else if rpc.IsResending(ctx) {
				tell(false)
			}
		}
	}
}

func (c *builderCalls) usesRelay(builder string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open[builder].relayed > 0
}

// screen does for a message what need not take the loop's time.
func screen(message *wire.BuilderMessage, protocol int) {
	dateRot(message.GetRot(), time.Now())
	for _, report := range message.GetReports() {
		if proto.Size(report) > wire.MaxResultBytes {
			report.Outcome = &wire.Report_Failure{Failure: wire.FromFailure(wire.ResultTooLarge())}
		} else if !entryFits(report.GetSuccess(), protocol) { // its entry would lack that for ever
			report.Outcome = &wire.Report_Fault{Fault: &wire.Fault{Message: fmt.Appendf(nil,
				"its result has something that the cluster's protocol, %d, lacks: upgrade every node first", protocol)}}
		}
	}
}

// dateRot makes rot, which may be nil, as old as either the builder's clock or this one has it.
func dateRot(rot *wire.Rot, now time.Time) {
	if rot != nil {
		rot.Age = max(rot.GetAge(), now.UnixMicro()-rot.GetSince())
	}
}

// entryFits passes over the receipts, which are no part of an entry.
func entryFits(success *wire.Success, protocol int) bool {
	if receipts := success.GetReceipts(); receipts != nil {
		success.Receipts = nil
		defer func() { success.Receipts = receipts }()
	}
	return wire.Fits(success, protocol)
}
