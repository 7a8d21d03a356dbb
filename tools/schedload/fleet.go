package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	outputName        = "out"
	heartbeatInterval = 300 * time.Millisecond
)

// A fleet is the fake builders. They restate no leases, so a change of leader spoils a run.
type fleet struct {
	options
	success *wire.Success
	leased  atomic.Int64
	stop    func()
}

// startFleet returns once the leader has spoken to every builder.
func startFleet(ctx context.Context, dir string, o options) (*fleet, error) {
	definition, err := cluster.LoadDefinition(filepath.Join(dir, cluster.AuthorityFile))
	if err != nil {
		return nil, err
	}
	f := &fleet{options: o}
	if f.success, err = storeOutput(ctx, definition, o.attach != ""); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running, greeted sync.WaitGroup
	f.stop = func() { cancel(); running.Wait() }
	for i := range o.builders {
		link, err := follow(definition, i)
		if err != nil {
			f.stop()
			return nil, err
		}
		greeted.Add(1)
		greet := sync.OnceFunc(greeted.Done)
		running.Go(func() {
			defer link.Close()
			defer greet()
			_ = link.Do(ctx, 0, func(ctx context.Context, connection *grpc.ClientConn) error { return f.work(ctx, connection, greet) })
		})
	}
	greeted.Wait()
	return f, nil
}

func builderConfig(definition *cluster.Definition, index int) (*cluster.NodeConfig, error) {
	return definition.Node(trust.Identity{Name: cluster.NodeName(trust.RoleBuilder, index), Role: trust.RoleBuilder})
}

func follow(definition *cluster.Definition, index int) (*failover.Link, error) {
	config, err := builderConfig(definition, index)
	if err != nil {
		return nil, err
	}
	return failover.Follow(config.Credential, config.Schedulers)
}

// storeOutput uploads the one output, so that reports carry real receipts.
func storeOutput(ctx context.Context, definition *cluster.Definition, ofAction bool) (*wire.Success, error) {
	config, err := builderConfig(definition, 0)
	if err != nil {
		return nil, err
	}
	store, err := cache.NewClient(config.Credential, config.Caches, time.Minute)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	var bundle content.Bundle
	blob := content.BytesBlob([]byte("no process wrote this\n"))
	bundle.Add(blob)
	output := content.Entry{Name: outputName, Node: content.File(blob.Ref, false)}
	var listing []byte
	if ofAction {
		all := content.NewDirectory([]content.Entry{output})
		bundle.Add(all.Blob())
		output, listing = content.Entry{Name: step.ActionOutputs, Node: all.Node()}, all.Encode()
	}
	upload, err := store.Upload(ctx, &bundle, []content.Ref{output.Ref})
	if err != nil {
		return nil, err
	}
	return &wire.Success{
		Outputs: wire.FromOutputs([]content.Entry{output}), Listing: listing,
		Receipts: wire.FromReceipts(upload.Receipts), Started: time.Now().UnixMicro(),
	}, nil
}

// work is one builder's stream.
func (f *fleet) work(ctx context.Context, connection *grpc.ClientConn, greet func()) error {
	stream, err := wire.NewDispatchClient(connection).Work(ctx)
	if err != nil {
		return err
	}
	finished, measure := make(chan *wire.Report, f.slots), new(atomic.Int32)
	go f.report(stream, finished, measure)
	for {
		message := &wire.LeaderMessage{}
		if err := wire.ReceivePieces(stream, message, func() {}); err != nil {
			return err
		}
		greet()
		measure.Add(message.GetMeasure())
		f.leased.Add(int64(len(message.GetLeases())))
		for _, lease := range message.GetLeases() {
			lease.StepName, lease.Command, lease.Inputs = nil, nil, nil
			report := &wire.Report{Lease: lease, Outcome: &wire.Report_Success{Success: f.success}}
			time.AfterFunc(rand.N(2*f.duration+1), func() { finished <- report })
		}
	}
}

func (f *fleet) report(stream wire.Dispatch_WorkClient, finished chan *wire.Report, measure *atomic.Int32) {
	image := step.StampImage(content.Sum([]byte("no system")))
	state := &wire.BuilderState{Platform: "default", Image: image[:], Slots: int32(f.slots)}
	for reports := []*wire.Report(nil); wire.SendInPieces(stream, &wire.BuilderMessage{State: state, Reports: reports, Padding: make([]byte, measure.Swap(0))}) == nil; {
		reports = nil
		select {
		case report := <-finished:
			reports = append(reports, report)
		case <-time.After(heartbeatInterval):
		}
		for range len(finished) {
			reports = append(reports, <-finished)
		}
	}
}
