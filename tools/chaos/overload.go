package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

const (
	floodFactor = 10 // times what the slots can do
	lightFactor = 0.1
	floodUser   = "flood"
	lightUser   = "light"

	slowRefusal    = time.Second // for the 99th percentile, with the start of the process
	longRetryAfter = 120         // seconds
	obedientTries  = 3           // after the flood, a client that obeys is let in within so many
	memoryCeiling  = 512 << 20   // for any node
	memorySlack    = 16 << 20    // a node's peak in the last third may pass the earlier one by a quarter, and this
)

// overload floods a new cluster as one user, while another submits a little.
func (s settings) overload(ctx context.Context) (*audit.Verdict, error) {
	s.loopback = true
	return s.local(ctx, func(cluster *faults.Cluster) proof {
		return func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
			memory, err := s.flood(ctx, client, cluster)
			if err != nil {
				return nil, err
			}
			events, err := client.Log.Events()
			if err != nil {
				return nil, err
			}
			admitted, err := obey(ctx, client, events)
			if err != nil {
				return nil, err
			}
			verdict, err := s.check(ctx, client)
			if err != nil {
				return nil, err
			}
			if !admitted {
				verdict.Broke(record.Overload, "after the flood, a client obeyed %d retry-afters and was not let in", obedientTries)
			}
			judgeRefusals(verdict, events)
			judgeMemory(verdict, memory)
			return verdict, nil
		}
	})
}

// flood submits at fixed rates, whatever the answers, and returns each node's memory second by second.
func (s settings) flood(ctx context.Context, client record.Client, cluster *faults.Cluster) (map[string][]int64, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(500) // processes, should the cluster stop answering
	every := func(period time.Duration, act func(n int) error) {
		group.Go(func() (err error) {
			ticks := time.Tick(period)
			for n := 0; n < int(s.duration/period) && err == nil && ctx.Err() == nil; n++ {
				<-ticks
				err = act(n)
			}
			return err
		})
	}
	capacity := float64(s.shape.Builders*s.shape.Slots) / workload.NapSeconds
	for user, factor := range map[string]float64{floodUser: floodFactor, lightUser: lightFactor} {
		run := cryptorand.Text()[:8]
		every(time.Duration(float64(time.Second)/(capacity*factor)), func(n int) error {
			group.Go(func() error {
				_, err := client.Submit(ctx, workload.Job{
					Run: run, Shape: workload.Nap, Revision: n, User: user, Key: fmt.Sprint(n), Detach: true, NoRetry: true,
				})
				return err
			})
			return nil
		})
	}
	memory := map[string][]int64{}
	every(time.Second, func(int) error {
		for _, node := range cluster.Nodes {
			bytes, err := node.Resident()
			if err != nil {
				return err
			}
			memory[node.Name] = append(memory[node.Name], bytes)
		}
		return nil
	})
	return memory, group.Wait()
}

// obey follows up the last refusal as it was told to, and reports whether that got a build in. It sends another
// recipe under the refused key, which the cluster must not have kept.
func obey(ctx context.Context, client record.Client, events []record.Event) (admitted bool, err error) {
	for _, e := range slices.Backward(events) {
		if e.Exit != record.ExitOverloaded {
			continue
		}
		job := *e.Job
		job.Revision = -1
		for try := 0; try < obedientTries && e.Exit == record.ExitOverloaded && err == nil; try++ {
			time.Sleep(time.Duration(min(record.Answer[record.Build](e).RetryAfter, longRetryAfter) * float64(time.Second)))
			e, err = client.Submit(ctx, job)
		}
		return e.Exit == 0, err
	}
	return true, nil
}

func judgeRefusals(v *audit.Verdict, events []record.Event) {
	var took []time.Duration
	var afters []float64
	offered, refused := map[string]int{}, map[string]int{}
	for _, e := range events {
		offered[e.Job.User]++
		if e.Exit == record.ExitOverloaded {
			refused[e.Job.User]++
			took, afters = append(took, e.Took()), append(afters, record.Answer[record.Build](e).RetryAfter)
		}
	}
	if refused[lightUser] > 0 {
		v.Broke(record.Overload, "the light user was refused %d times in %d", refused[lightUser], offered[lightUser])
	}
	if refused[floodUser] == 0 {
		v.Broke(record.Overload, "none of the flood's %d builds was refused", offered[floodUser])
		return
	}
	slices.Sort(took)
	p99, least, most := took[len(took)*99/100], slices.Min(afters), slices.Max(afters)
	slog.Info("refusals", "offered", offered, "refused", refused, "median", took[len(took)/2], "p99", p99,
		"least_retry_after_s", least, "most_retry_after_s", most)
	if p99 > slowRefusal {
		v.Broke(record.Overload, "one refusal in a hundred took %s or more", p99)
	}
	if least <= 0 || most > longRetryAfter {
		v.Broke(record.Overload, "retry-afters went from %g s to %g s", least, most)
	}
}

func judgeMemory(v *audit.Verdict, memory map[string][]int64) {
	for node, samples := range memory {
		if len(samples) < 3 {
			continue
		}
		cut := len(samples) * 2 / 3
		early, late := slices.Max(samples[:cut]), slices.Max(samples[cut:])
		slog.Info("memory", "node", node, "early_peak_mib", early>>20, "late_peak_mib", late>>20)
		if max(early, late) > memoryCeiling || late > early+early/4+memorySlack {
			v.Broke(record.Overload, "%s peaked at %d MiB, and at %d MiB in the last third", node, early>>20, late>>20)
		}
	}
}
