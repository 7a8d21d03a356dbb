package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

// measure plays the round that a workload is about, with its faults, and prints what all have in common.
// After a missed gate it returns the round too, since a costly run should still show where its time went.
func (m *monorepo) measure(ctx context.Context, jobs []*job, checkouts int) (*round, error) {
	r, err := m.play(ctx, jobs, checkouts, m.faults)
	if err != nil {
		return nil, err
	}
	if m.timeline != "" {
		if err := os.WriteFile(m.timeline, r.timeline(), 0o644); err != nil {
			return nil, err
		}
	}
	jobs = r.jobs
	last := jobs[len(jobs)-1]
	if err = r.gates(); err == nil {
		err = m.gateSteps(ctx, last.build.ID, m.stepOutputs())
	}
	if err != nil {
		err = errors.Join(err, m.drivers.lost)
		m.printf("A GATE IS MISSED, so these figures do not count: %v\n", err)
		m.printWaits(r)
		return r, err
	}
	m.printf("%d builds in %.1f s: 0 wrong, 0 failed, 0 unfinished\n", len(jobs), r.elapsed.Seconds())
	m.printf("  %d distinct new steps, %.1f%% of a build on average; %d executions\n",
		r.needed, 100*float64(r.needed)/float64(len(jobs)*last.forecast.Steps), r.executions)
	if events, terminals := countWatched(jobs, byEvents), countWatched(jobs, atTerminal); events+terminals > 0 {
		m.printf("  %d builds had a key and followed events, and %d showed progress\n", events, terminals)
	}
	if len(r.faults) > 0 {
		struck := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.inFlightAt(r.faultAt) })
		m.printf("  %d steps started again; the %d builds that were in flight at the first fault added %s s\n",
			r.executions-r.needed, len(struck), addedWaits(struck))
	}
	if m.speculate {
		m.printf("  speculation wasted %d runs\n", r.executions-r.needed)
	}
	if m.onlookers {
		m.reportCollection(ctx)
	}
	var bytes int
	for _, j := range jobs {
		bytes += j.forecast.NewBytes
	}
	m.printf("  they wrote %d MiB, and up to %d builds were in flight\n", bytes>>20, mostInFlight(jobs))
	m.printWaits(r)
	return r, nil
}

func (m *monorepo) printWaits(r *round) {
	m.printf("  %s\n", r.usage)
	m.printWindow(r)
	m.printf("  the latest start of a client was %.3f s after it was due, which counts as added wait\n",
		r.latest.Seconds())
	for _, name := range clientPhases {
		m.printf("  the clients' %s: %s s\n", name, sampleOf(r.jobs, func(j *job) float64 { return j.phase(name) }))
	}
	if !m.standIns {
		m.printf("  the clients read from disk: %s MiB\n", sampleOf(r.jobs, (*job).diskMiB))
	}
	m.printf("  added wait of all builds: %s s\n", addedWaits(r.jobs))
	m.printf("  total wait of all builds: %s s\n", totalWaits(r.jobs))
}

func (j *job) diskMiB() float64 { return float64(j.build.Read) / (1 << 20) }

const startAndExit = "start_and_exit"

var clientPhases = []string{"seal", "upload", "accept", startAndExit}

// phase returns the seconds that a job's client spent in one.
func (j *job) phase(name string) float64 {
	if name != startAndExit {
		return j.build.Phases[name]
	}
	rest := j.build.End.Sub(j.build.Start).Seconds()
	for _, seconds := range j.build.Phases {
		rest -= seconds
	}
	return rest
}

// inFlightAt takes a time after the start of the round.
func (j *job) inFlightAt(at time.Duration) bool { return j.due <= at && at < j.due+j.wait() }

func countWatched(jobs []*job, how watch) (count int) {
	for _, j := range jobs {
		if j.watch == how {
			count++
		}
	}
	return count
}

func mostInFlight(jobs []*job) (most int) {
	var flying []*job
	for _, j := range jobs {
		flying = append(slices.DeleteFunc(flying, func(other *job) bool { return other.build.End.Before(j.start) }), j)
		most = max(most, len(flying))
	}
	return most
}

// timeline is a CSV table of the builds, with times in seconds. Ids and Unix times match the nodes' logs.
func (r *round) timeline() []byte {
	table := []byte("build,due,started_late,wait,critical_path,added,open_steps,new_steps,client_cpu,")
	table = fmt.Appendln(table, "client_disk_mib,"+strings.Join(clientPhases, ","))
	for _, j := range r.jobs {
		table = fmt.Appendf(table, "%s,%.3f,%.3f,%.3f,%.3f,%.3f,%d,%d,%.3f", j.build.ID, float64(j.start.UnixMilli())/1000,
			j.build.Start.Sub(j.start).Seconds(), j.wait().Seconds(), j.forecast.CriticalPath.Seconds(), j.added().Seconds(),
			j.forecast.Open, len(j.forecast.New), j.build.CPU.Seconds())
		table = fmt.Appendf(table, ",%.1f", j.diskMiB())
		for _, name := range clientPhases {
			table = fmt.Appendf(table, ",%.3f", j.phase(name))
		}
		table = append(table, '\n')
	}
	return table
}

// sample is a sorted list of measurements.
type sample []float64

func sampleOf(jobs []*job, measure func(*job) float64) sample {
	s := make(sample, len(jobs))
	for i, j := range jobs {
		s[i] = measure(j)
	}
	slices.Sort(s)
	return s
}

func addedWaits(jobs []*job) sample {
	return sampleOf(jobs, func(j *job) float64 { return j.added().Seconds() })
}

func totalWaits(jobs []*job) sample {
	return sampleOf(jobs, func(j *job) float64 { return j.wait().Seconds() })
}

// percentile is by nearest rank, so it is always a value that was measured.
func (s sample) percentile(percent int) float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	return s[(len(s)*percent+99)/100-1]
}

func (s sample) String() string {
	if len(s) == 0 {
		return "-"
	}
	return fmt.Sprintf("p50 %.3f, p99 %.3f, max %.3f", s.percentile(50), s.percentile(99), s.percentile(100))
}

// lowerBound is the least time that a build could take on a farm with so many slots.
func (j *job) lowerBound(slots int) time.Duration {
	return max(j.forecast.CriticalPath, j.forecast.Work/time.Duration(slots))
}
