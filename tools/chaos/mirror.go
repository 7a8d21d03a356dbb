package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// startMirror serves one on loopback, and lets the cluster fetch from it.
func (l *load) startMirror(ctx context.Context) (stop func(), err error) {
	server := httptest.NewServer(workload.Mirror)
	e, err := l.client.Administer(ctx, "fetch-from", server.URL+"/")
	if err == nil && e.Exit != 0 {
		err = fmt.Errorf("allowing the mirror: %s", e.Stderr)
	}
	if err != nil {
		server.Close()
		return nil, err
	}
	l.mirror = server.URL
	return server.Close, nil
}

// fetch is a scenario of two builds that need one file at once. The first has no good URL for it.
func (l *load) fetch(s session, rng *rand.Rand) error {
	n := int(l.fetches.Add(1))
	var builds []record.Build
	for _, deadEnd := range []bool{true, false} {
		builds = append(builds, s.submit(workload.Job{
			Run: l.run, Shape: workload.Fetching, Revision: workload.SharingAFile(n, rng), Mirror: l.mirror, DeadEnd: deadEnd,
			User: users[rng.IntN(len(users))], Key: fmt.Sprint(l.run, "-fetch-", n, deadEnd), Detach: true,
		}))
	}
	for _, build := range builds {
		if build.ID != "" {
			s.await(build)
		}
	}
	return s.err
}
