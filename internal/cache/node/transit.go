package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxRequestBytes bounds one message to a cache node.
	MaxRequestBytes = 8 << 20
	// MaxTransitBytes bounds the bytes in flight in each direction. Both together may have half as much again.
	MaxTransitBytes = 1 << 30
	// KeptBytes more in each direction are kept for connections that have passed a trial of their link.
	KeptBytes = 128 << 20
)

// A transit is the room for small writes that are on their way.
type transit struct {
	mu   sync.Mutex
	used int64   // of the common room
	line []place // in the order of first refusal
}

// A place keeps room for a connection that was turned away while it held none, for as long as it keeps trying.
type place struct {
	caller *caller
	size   int64
	tried  time.Time
}

// placePatience is well above the pause between a client's tries.
const placePatience = 5 * time.Second

// boundTransit turns writes away at their header: by the time of a handler or
// an interceptor, gRPC has the whole message in memory. Clients try again.
func boundTransit() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.InTapHandle(new(transit).admit), grpc.MaxRecvMsgSize(MaxRequestBytes)}
}

func (t *transit) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if call.FullMethodName != wire.Cache_Write_FullMethodName {
		return ctx, nil
	}
	release := t.take(callerOf(ctx), inflight.AccountOf(ctx), min(chunk.Announced(call.Header), MaxRequestBytes), time.Now())
	if release == nil {
		return ctx, chunk.ErrTransitFull
	}
	context.AfterFunc(ctx, release)
	return ctx, nil
}

// take returns nil if there is no room.
func (t *transit) take(c *caller, account *inflight.Account, size int64, now time.Time) (release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var common bool
	free := account.Admit(size, func(free int64) bool {
		common = t.fits(c, size, t.used+free, now)
		return common
	})
	if free == nil {
		return nil
	} else if !common { // so it needs no place in the line
		t.line = slices.DeleteFunc(t.line, func(p place) bool { return p.caller == c })
		return free
	}
	t.used, c.inTransit = t.used+size, c.inTransit+size
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.used, c.inTransit = t.used-size, c.inTransit-size
		free()
	}
}

// fits takes the room that the budget leaves for all small writes. It keeps the line.
func (t *transit) fits(c *caller, size, room int64, now time.Time) bool {
	needed, limit := t.used+size, transitLimit(size, c.inTransit, room)
	if size > chunk.UnannouncedBytes { // the smallest have room of their own
		t.line = slices.DeleteFunc(t.line, func(p place) bool { return now.Sub(p.tried) > placePatience })
		at := 0
		for ; at < len(t.line) && t.line[at].caller != c; at++ {
			needed += t.line[at].size
		}
		switch fits, waits := needed <= limit, at < len(t.line); {
		case waits && fits:
			t.line = slices.Delete(t.line, at, at+1)
		case waits:
			t.line[at] = place{c, size, now}
		case !fits && c.inTransit == 0:
			t.line = append(t.line, place{c, size, now})
		}
	}
	return needed <= limit
}

// transitLimit is how far a write may fill the room, if its connection holds so much already. Slow uploaders
// refill at once what they free, so they must leave some for each other connection, and the last for others' writes of a few files.
func transitLimit(size, held, room int64) int64 {
	switch {
	case size <= chunk.UnannouncedBytes && held < room/2:
		return room
	case held == 0:
		return room * 7 / 8
	}
	return room / 2
}
