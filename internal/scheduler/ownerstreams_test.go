package scheduler

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/rpc/rpctest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAnOwnersStreamReachesOnlyItsEpochAndEndsWithIt(t *testing.T) {
	name := cellName{epoch: message.Epoch{Term: 3, Number: 1}}
	epoch, endEpoch := context.WithCancel(t.Context())
	defer endEpoch()
	host := &cellHost{events: newMailbox[func()]()}
	config := cell.Config{Epoch: name.epoch, Ledger: foundLedger(t, new(atomic.Bool))[0].ledger.State(), Now: time.Now}
	host.Cell = cell.New(config, &streamFunc[*message.Report]{func(*message.Report) {}})
	go runLoop(epoch, "test", host.events, func() {}, func() { host.Flush() })

	farm := rpctest.NewCluster(t, 2, 1)
	farm.Serve(farm.Schedulers[0], trust.RoleScheduler, policy, func(to *grpc.Server) {
		wire.RegisterCellsServer(to, cellsServer{hosted: func(asked cellName) (*cellHost, context.Context) {
			if asked != name {
				return nil, nil
			}
			return host, epoch
		}})
	})
	caller := farm.Credential(farm.Schedulers[1].Name, trust.RoleScheduler)
	connection := farm.Dial(caller, farm.Schedulers[0], trust.RoleScheduler)
	ask := func(name cellName) (replies []uint64) {
		outbox := newMailbox[*message.Requests]()
		outbox.put(&message.Requests{Questions: []message.Numbered[message.BuildQuestion]{{Serial: 7}}})
		callCell(t.Context(), connection, name, outbox, func(answers *message.Answers) {
			replies = append(replies, answers.Replies[0].Serial)
			endEpoch()
		})
		return replies
	}
	if replies := ask(cellName{epoch: message.Epoch{Term: 3}}); replies != nil {
		t.Errorf("an earlier epoch replied: %v", replies)
	}
	if replies := ask(name); len(replies) != 1 || replies[0] != 7 {
		t.Errorf("got the replies %v", replies)
	}
}
