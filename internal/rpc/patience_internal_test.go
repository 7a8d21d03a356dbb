package rpc

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSilenceToBearFollowsTheRoundTrip(t *testing.T) {
	const ms = 1000
	for _, c := range []struct {
		roundTrip, variation uint32
		want                 time.Duration
	}{{0, 0, 5 * time.Second}, {200 * ms, 100 * ms, 5 * time.Second}, {2000 * ms, 100 * ms, 19 * time.Second}, {9000 * ms, 0, 30 * time.Second}} {
		if got := silenceFor(&tcpInfo{Rtt: c.roundTrip, Rttvar: c.variation}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestASilentPeerIsDroppedFiveSecondsAfterAPingIsDue(t *testing.T) {
	const pingInterval, never = 10 * time.Second, time.Hour
	for name, c := range map[string]struct {
		greets, reads, answers bool
		writeAt, endsAt        time.Duration
	}{
		"no greeting":                  {false, true, false, 0, 5 * time.Second},
		"an unanswered ping":           {true, true, false, pingInterval, 15 * time.Second},
		"a ping behind a stuck write":  {true, false, false, time.Second, 15 * time.Second},
		"an answered ping":             {true, true, true, pingInterval, never},
		"a write that needs no answer": {true, true, false, time.Second, never},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			defer time.AfterFunc(never, func() { _ = far.Close() }).Stop()
			conn, began := &patientConn{Conn: near, pingInterval: pingInterval}, time.Now()
			go func() { // all of these fail only when the pipe is closed
				if c.greets {
					_, _ = far.Write([]byte{0})
				}
				if c.answers {
					_, _ = io.Copy(far, far)
				} else if c.reads {
					_, _ = io.Copy(io.Discard, far)
				}
			}()
			time.AfterFunc(c.writeAt, func() { _, _ = conn.Write([]byte{0}) })
			if _, err := io.Copy(io.Discard, conn); time.Since(began) != c.endsAt {
				t.Errorf("%s: it ended after %v: %v", name, time.Since(began), err)
			}
		})
	}
}
