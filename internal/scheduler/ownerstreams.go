package scheduler

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file carries the streams between owners and cells, within this process and to other schedulers.

// A cellName names one epoch of one cell.
type cellName struct {
	number int
	epoch  message.Epoch
}

// join gives the cell a new stream from an owner, and returns the function that takes that owner's Requests.
// The cell's loop calls answer. The stream ends with ctx.
func (c *cellHost) join(ctx context.Context, answer func(*message.Answers)) (request func(*message.Requests)) {
	var from *cell.Owner // the loop's own
	c.post(func() { from = c.ConnectOwner(&streamFunc[*message.Answers]{answer}) })
	context.AfterFunc(ctx, func() { c.post(func() { c.DisconnectOwner(from) }) })
	return func(requests *message.Requests) { c.post(func() { from.Hear(requests) }) }
}

// cellsServer serves the owners on other schedulers.
type cellsServer struct {
	wire.UnimplementedCellsServer
	// hosted returns a cell of this scheduler and the context with which its epoch ends, or nil.
	hosted func(cellName) (*cellHost, context.Context)
}

var errNotHosted = status.Error(codes.Unavailable, "this scheduler does not host that epoch of that cell")

// Serve implements wire.CellsServer.
func (s cellsServer) Serve(call wire.Cells_ServeServer) error {
	name := new(wire.CellName)
	if err := wire.ReceivePieces(call, name, func() {}); err != nil {
		return err
	}
	wanted := cellName{int(name.GetCell()), message.Epoch{Term: name.GetTerm(), Number: name.GetNumber()}}
	host, epoch := s.hosted(wanted)
	if host == nil {
		return errNotHosted
	}
	ctx, hangUp := context.WithCancel(call.Context())
	defer hangUp()
	defer context.AfterFunc(epoch, hangUp)()
	outbox := newMailbox[*message.Answers]()
	request := host.join(ctx, outbox.put)

	// Neither Recv nor Send heeds ctx, but both end when this call returns.
	go func() {
		defer hangUp()
		outbox.drain(ctx, func(answers *message.Answers) error { return wire.SendInPieces(call, answers.Wire()) })
	}()
	go func() {
		defer hangUp()
		var decoder message.Decoder
		for {
			encoded := new(wire.CellRequests)
			if wire.ReceivePieces(call, encoded, func() {}) != nil {
				return
			}
			requests, err := decoder.Decode(encoded)
			if err != nil {
				return
			}
			request(requests)
		}
	}()
	<-ctx.Done()
	return errNotHosted
}

// callCell is the owner's end of Serve. It sends what comes into outbox, and passes on the cell's Answers, until the
// stream fails or ctx ends.
func callCell(
	ctx context.Context, host grpc.ClientConnInterface, name cellName,
	outbox *mailbox[*message.Requests], hear func(*message.Answers),
) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	call, err := wire.NewCellsClient(host).Serve(ctx, grpc.WaitForReady(true))
	hello := &wire.CellName{Cell: uint32(name.number), Term: name.epoch.Term, Number: name.epoch.Number}
	if err != nil || wire.SendInPieces(call, hello) != nil {
		return
	}
	go func() {
		defer hangUp()
		var encoder message.Encoder
		outbox.drain(ctx, func(requests *message.Requests) error { return wire.SendInPieces(call, encoder.Encode(requests)) })
	}()
	for {
		encoded := new(wire.CellAnswers)
		if wire.ReceivePieces(call, encoded, func() {}) != nil {
			return
		}
		answers, err := message.ToAnswers(encoded)
		if err != nil {
			return
		}
		hear(answers)
	}
}
