package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxNameServers is how many of resolv.conf's servers a resolver uses.
	maxNameServers = 3
	// nameServerPatience is how long one name server has before the next is asked as well.
	nameServerPatience = 200 * time.Millisecond
)

// TCP's probes find a cut network sooner than gRPC's pings, which find a frozen process.
var dialer = net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second}}

// DialContext is net.Dialer's, except that a silent name server costs a moment. The
// system's resolver would wait 5 s for it, which is as long as a whole attempt may take.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return dialHedged(ctx, network, address, func(skipped int) dialFunc { return skipping(skipped, new(net.Dialer).DialContext) })
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// dialHedged dials once more for each further name server, until one attempt connects or the first fails.
func dialHedged(ctx context.Context, network, address string, nameServers func(skipped int) dialFunc) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return dialer.DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan net.Conn), make(chan error, 1)
	attempt := func(skipped int) {
		d := dialer
		d.Resolver = &net.Resolver{PreferGo: true, Dial: nameServers(skipped)}
		conn, err := d.DialContext(ctx, network, address)
		if err != nil {
			if skipped == 0 { // only this one has asked every server
				failed <- err
			}
			return
		}
		select {
		case connected <- conn:
		case <-ctx.Done():
			_ = conn.Close() // nothing was sent
			if skipped == 0 {
				failed <- ctx.Err()
			}
		}
	}
	for skipped := range maxNameServers {
		defer time.AfterFunc(time.Duration(skipped)*nameServerPatience, func() { attempt(skipped) }).Stop()
	}
	select {
	case conn := <-connected:
		return conn, nil
	case err := <-failed:
		return nil, err
	}
}

var errSkipped = errors.New("this name server has been asked already")

// skipping fails at once for the first count servers that a resolver tries, so that it goes on to the next.
func skipping(count int, dial dialFunc) dialFunc {
	var mu sync.Mutex
	var skipped []string
	return func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < count && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		skip := slices.Contains(skipped, server)
		mu.Unlock()
		if skip {
			return nil, errSkipped
		}
		return dial(ctx, network, server)
	}
}
