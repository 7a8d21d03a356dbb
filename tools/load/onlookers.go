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
	"os/exec"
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
// 100 calls a second and read every node's metrics, and each keeps a dashboard open.
func (b *benchmark) lookOn(ctx context.Context, done <-chan struct{}) error {
	dashboard, stop, err := b.farm.observer.Dashboard(ctx)
	if err != nil {
		return err
	}
	defer stop()
	var finished, unfinished []string
	var pages errgroup.Group
	pages.Go(func() error { return b.scrape(ctx, done) })
	interval, random := questionInterval*time.Duration(max(b.members, 1)), rand.New(rand.NewPCG(b.settings.Seed, uint64(b.member)))
	took, asking := b.ask(ctx, interval, func(i int) []string {
		if i%int(time.Second/interval) == 0 {
			if finished, err = b.newestBuilds(ctx, "succeeded"); len(finished) == 0 {
				err = errors.Join(err, errors.New("no builds are listed"))
			} else if err == nil {
				unfinished, err = b.newestBuilds(ctx, "accepted")
			}
			open := []string{"", "queue", "builders", "caches", "usage"}
			for _, ids := range [][]string{finished, unfinished} {
				if len(ids) > 0 {
					open = append(open, "builds/"+ids[0])
				}
			}
			for _, page := range open {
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
		ids := finished // whose configure steps have ended
		if i%3 == 0 && len(unfinished) > 0 {
			ids = unfinished
		}
		id := ids[random.IntN(len(ids))]
		return [][]string{{"why", id}, {"why", id, "configure"}, {"logs", id, "configure"}}[i%3]
	})
	b.printf("  %d calls of why and logs from this machine: %s s\n", len(took), took)
	return errors.Join(err, asking, pages.Wait())
}

func (b *benchmark) newestBuilds(ctx context.Context, state string) (ids []string, err error) {
	out, _, err := b.farm.observer.Run(ctx, "builds", "--state", state)
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil && decoder.More(); {
		var build struct {
			ID       string
			Finished time.Time
		}
		if err = decoder.Decode(&build); len(ids) == 0 || !b.soonForgets(build.Finished) {
			ids = append(ids, build.ID)
		}
	}
	return ids, err
}

// soonForgets reports whether a build that ended then, if it has, is near the end of the retention time.
func (b *benchmark) soonForgets(ended time.Time) bool {
	return b.retention > 0 && !ended.IsZero() && time.Since(ended) > b.retention*2/3
}

// scrape reads the metrics of this driver's share of the nodes, as the manual's Prometheus does, until done is closed.
func (b *benchmark) scrape(ctx context.Context, done <-chan struct{}) error {
	const interval = 15 * time.Second
	groups, err := readTargets(b.targetsFile)
	if err != nil {
		return err
	}
	var own []string
	for i := b.member; i < len(groups); i += b.members {
		own = append(own, groups[i]...)
	}
	for i := 0; len(own) > 0; i++ {
		next := time.After(interval / time.Duration(len(own)))
		if err := get(ctx, "http://"+own[i%len(own)]+"/metrics"); err != nil && !b.disturbed && len(b.faults) == 0 {
			return err
		}
		select {
		case <-done:
			return nil
		case <-next:
		}
	}
	return nil
}

// reportCollection says whether the cache has removed an output of the first build that later ones do not need.
func (m *monorepo) reportCollection(ctx context.Context) {
	_, _, err := m.farm.observer.Run(ctx, "get", m.first.forecast.Outputs["release"], "-o", m.newPath("release"))
	if exit := new(exec.ExitError); errors.As(err, &exit) && exit.ExitCode() == 1 {
		m.printf("  collection ran meanwhile\n")
	} else {
		m.printf("  no collection was seen: that needs a --retention well below the length of the run\n")
	}
}

func get(ctx context.Context, url string) error { return download(ctx, url, io.Discard) }

func download(ctx context.Context, url string, to io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if _, err = io.Copy(to, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s", url, response.Status)
	}
	return errors.Join(err, response.Body.Close())
}
