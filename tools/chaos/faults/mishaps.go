package faults

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// recordMishaps adds to the record each time that the faults could have cost a builder its steps.
func (b *bounds) recordMishaps(ctx context.Context) {
	watch := builderWatch{}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		b.mu.Lock()
		mishaps := watch.look(b.cluster, time.Now())
		b.mu.Unlock()
		for _, e := range mishaps {
			b.client.Log.Add(e)
		}
	}
}

// builderWatch holds what the faults had done to each builder at the last look.
type builderWatch map[*Node]builderState

type builderState struct {
	blows    int64
	away     bool      // dead, paused, or cut from a scheduler or a cache node
	troubled time.Time // when it was last struck or away
}

// look returns a mishap for each builder that has been struck, or has gone away, since the last look.
func (w builderWatch) look(c *Cluster, now time.Time) (mishaps []record.Event) {
	var sound []string
	servers := slices.Concat(c.withRole(scheduler), c.withRole(cache))
	for _, n := range c.withRole(builder) {
		was := w[n]
		is := builderState{blows: n.blows.Load(), away: !n.running(), troubled: was.troubled}
		if c.network != nil && slices.ContainsFunc(servers, func(server *Node) bool { return !c.network.Linked(n.host, server.host) }) {
			is.away = true
		}
		struck := is.blows != was.blows || is.away && !was.away
		if struck {
			mishaps = append(mishaps, record.Event{Op: record.OpMishap, Subject: n.Name, Start: now, End: now.Add(recoveryTime)})
		}
		if struck || is.away {
			is.troubled = now
		} else if now.Sub(is.troubled) > recoveryTime {
			sound = append(sound, n.Name)
		}
		w[n] = is
	}
	for i := range mishaps {
		mishaps[i].Args = sound
	}
	return mishaps
}
