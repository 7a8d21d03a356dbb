package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// questionInterval gives 100 calls of why and logs a second.
const questionInterval = 10 * time.Millisecond

// ask runs the commands that next gives, open loop, until it gives nil. It returns how long the answers took.
func (b *benchmark) ask(ctx context.Context, interval time.Duration, next func(i int) []string) (took sample, err error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for i, due := 0, time.Now(); sleep(ctx, time.Until(due)) == nil; i, due = i+1, due.Add(interval) {
		args := next(i)
		if args == nil {
			break
		}
		group.Go(func() error {
			_, _, err := b.farm.observer.Run(ctx, args...)
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(due).Seconds())
			return err
		})
	}
	err = group.Wait()
	slices.Sort(took)
	return took, err
}

// lookOn plays people who follow the newest builds, until done is closed. All drivers together make
// 100 calls a second, and each keeps a dashboard open.
func (b *benchmark) lookOn(ctx context.Context, done <-chan struct{}) error {
	dashboard, stop, err := b.farm.observer.Dashboard(ctx)
	if err != nil {
		return err
	}
	defer stop()
	var ids []string
	var pages errgroup.Group
	interval, random := questionInterval*time.Duration(max(b.members, 1)), rand.New(rand.NewPCG(b.settings.Seed, uint64(b.member)))
	took, asking := b.ask(ctx, interval, func(i int) []string {
		if i%int(time.Second/interval) == 0 {
			ids, err = b.newestBuilds(ctx)
			for _, page := range []string{"", "queue", "builders", "caches"} {
				pages.Go(func() error { return get(ctx, dashboard+page) })
			}
		}
		select {
		case <-done:
			return nil
		default:
			if err != nil {
				return nil
			}
		}
		id := ids[random.IntN(len(ids))]
		return [][]string{{"why", id}, {"why", id, "configure"}, {"logs", id, "configure"}}[i%3]
	})
	b.printf("  %d calls of why and logs from this machine: %s s\n", len(took), took)
	return errors.Join(err, asking, pages.Wait())
}

// newestBuilds leaves out the very newest, whose configure steps may not have ended.
func (b *benchmark) newestBuilds(ctx context.Context) (ids []string, err error) {
	const unconfigured = 60
	out, _, err := b.farm.observer.Run(ctx, "builds", "--limit", "200")
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil && decoder.More(); {
		var build struct{ ID string }
		err = decoder.Decode(&build)
		ids = append(ids, build.ID)
	}
	if err != nil || len(ids) == 0 {
		return nil, errors.Join(err, errors.New("no builds are listed"))
	}
	return ids[min(unconfigured, len(ids)-1):], nil
}

func get(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the dashboard answered %s", response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
