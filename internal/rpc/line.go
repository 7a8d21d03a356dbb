package rpc

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
)

// This file lets a caller tell a call that waits its turn from one that the server has lost.

const lineHeader = "quarry-in-line"

// AnnounceLine tells the caller that its call waits for others. It does nothing outside a call, once the answer has
// begun, or a second time.
func AnnounceLine(ctx context.Context) {
	_ = grpc.SendHeader(ctx, metadata.Pairs(lineHeader, "1"))
}

type lineKey struct{}

// ExpectLine returns a context for one call, of which InLine then tells.
func ExpectLine(ctx context.Context) context.Context {
	return context.WithValue(ctx, lineKey{}, new(atomic.Bool))
}

// LeaveLine notes that the caller has taken a message, which ends its wait in line.
func LeaveLine(ctx context.Context) {
	if inLine, expected := ctx.Value(lineKey{}).(*atomic.Bool); expected {
		inLine.Store(false)
	}
}

// InLine reports whether the server has announced a line, which the caller has not left.
func InLine(ctx context.Context) bool {
	inLine, _ := ctx.Value(lineKey{}).(*atomic.Bool)
	return inLine != nil && inLine.Load()
}

// HeedLines is the option that InLine needs, since a unary call shows its header only with its answer.
func HeedLines() grpc.DialOption { return grpc.WithStatsHandler(lineWatcher{}) }

type lineWatcher struct{}

func (lineWatcher) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (lineWatcher) HandleConn(context.Context, stats.ConnStats)                       {}
func (lineWatcher) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }

func (lineWatcher) HandleRPC(ctx context.Context, event stats.RPCStats) {
	inLine, expected := ctx.Value(lineKey{}).(*atomic.Bool)
	if header, isHeader := event.(*stats.InHeader); expected && isHeader {
		inLine.Store(len(header.Header[lineHeader]) > 0)
	}
}
