package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// The metrics that more than one figure uses.
const (
	cpuMetric   = "process_cpu_seconds_total"
	stepsMetric = "quarry_steps_recorded_total"
)

// A meter is the metrics of one node.
type meter struct {
	name, kind string
	values     map[string]float64 // by metric, summed over its series
	loops      map[string]float64 // busy seconds, by loop
}

func parseMeter(text io.Reader) (meter, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	m := meter{values: map[string]float64{}, loops: map[string]float64{}}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			labels, value := map[string]string{}, series.GetCounter().GetValue()+series.GetGauge().GetValue()
			for _, label := range series.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			switch m.values[name] += value; name {
			case "quarry_node_info":
				m.name, m.kind = labels["name"], labels["kind"]
			case "quarry_loop_busy_seconds_total":
				m.loops[labels["loop"]] = value
			}
		}
	}
	return m, err
}

// A reading is the meters of some nodes at one time, by address.
type reading struct {
	at     time.Time
	meters map[string]meter
	driver time.Duration // this process's CPU
}

// readMeters leaves out the nodes that do not answer, such as one that was killed or paused.
func readMeters(ctx context.Context, addresses []string) reading {
	const patience = 4 * time.Second // a node waits up to 3 s for its own loop
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it fails only for a bad argument
	r := reading{time.Now(), map[string]meter{}, time.Duration(own.Utime.Nano() + own.Stime.Nano())}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range addresses {
		asking.Go(func() {
			var text strings.Builder
			if download(ctx, "http://"+address+"/metrics", &text) != nil {
				return
			}
			if m, err := parseMeter(strings.NewReader(text.String())); err == nil {
				mu.Lock()
				defer mu.Unlock()
				r.meters[address] = m
			}
		})
	}
	asking.Wait()
	return r
}

// findMeters returns the addresses of the schedulers and cache nodes in a file of targets.
func findMeters(ctx context.Context, targetsFile string) (addresses []string, err error) {
	groups, err := readTargets(targetsFile)
	if err != nil {
		return nil, err
	}
	for address, m := range readMeters(ctx, slices.Concat(groups...)).meters {
		if m.kind == "scheduler" || m.kind == "cache" {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("--targets: no scheduler or cache node in %s answers", targetsFile)
	}
	return addresses, nil
}

func readTargets(file string) (groups [][]string, err error) {
	var listed []struct{ Targets []string }
	if err := readJSON(file, &listed); err != nil {
		return nil, fmt.Errorf("--targets: %w", err)
	}
	for _, group := range listed {
		groups = append(groups, group.Targets)
	}
	return groups, nil
}

// A window is the time between two readings. Its figures are of the nodes that ran all through it.
type window struct{ first, last reading }

func (w window) seconds() float64 { return w.last.at.Sub(w.first.at).Seconds() }

// growths returns, for each of those nodes, how much its metrics grew.
func (w window) growths() (nodes []meter) {
	const born = "process_start_time_seconds"
	for address, last := range w.last.meters {
		first := w.first.meters[address]
		if first.values[born] != last.values[born] {
			continue
		}
		grown := meter{last.name, last.kind, minus(last.values, first.values), minus(last.loops, first.loops)}
		if last.values["quarry_leader"] > 0 || grown.values[stepsMetric] > 0 {
			grown.kind = "leader"
		} else if grown.kind == "scheduler" {
			grown.kind = "follower"
		}
		nodes = append(nodes, grown)
	}
	slices.SortFunc(nodes, func(a, b meter) int {
		return cmp.Or(cmp.Compare(b.kind, a.kind), cmp.Compare(a.name, b.name))
	})
	return nodes
}

func minus(a, b map[string]float64) map[string]float64 {
	difference := maps.Clone(a)
	for name := range a {
		difference[name] -= b[name]
	}
	return difference
}

func total(nodes []meter, metric string) (sum float64) {
	for _, node := range nodes {
		sum += node.values[metric]
	}
	return sum
}

// whole reports whether steps were recorded, and no node stopped or started. Or else some counts are lost.
func (w window) whole() bool {
	nodes := w.growths()
	return len(nodes) == len(w.first.meters) && len(nodes) == len(w.last.meters) && total(nodes, stepsMetric) > 0
}

func (w window) stepsPerSecond() float64 { return total(w.growths(), stepsMetric) / w.seconds() }

// busiestLoop describes the loop that is nearest to being full.
func (w window) busiestLoop() string {
	busiest, most := "is not known, since no scheduler has that metric", -1.0
	for _, node := range w.growths() {
		for loop, busy := range node.loops {
			if busy > most {
				busiest, most = fmt.Sprintf("is %q on %s, %.2f busy", loop, node.name, busy/w.seconds()), busy
			}
		}
	}
	return "the busiest loop " + busiest
}

// costs is a table of the CPU that a step took in each role, and then what filled the loops.
func (w window) costs(builds int) string {
	nodes := w.growths()
	steps := total(nodes, stepsMetric)
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, "\tcores\tµs a step\tms a build\t")
	row := func(who string, seconds float64) {
		_, _ = fmt.Fprintf(table, "%s\t%.2f\t%.0f\t%.1f\t\n",
			who, seconds/w.seconds(), 1e6*seconds/steps, 1e3*seconds/float64(builds))
	}
	var caches float64
	for _, node := range nodes {
		if node.kind == "cache" {
			caches += node.values[cpuMetric]
			continue
		}
		row(node.kind+" "+node.name, node.values[cpuMetric])
		for _, loop := range slices.Sorted(maps.Keys(node.loops)) {
			if node.loops[loop] > 0 {
				row(fmt.Sprintf("its loop %q", loop), node.loops[loop])
			}
		}
	}
	row("all cache nodes", caches)
	row("this driver", (w.last.driver - w.first.driver).Seconds())
	_ = table.Flush() // a Builder takes every write
	text.WriteString(w.busiestLoop())
	count := func(what string) float64 { return total(nodes, "quarry_"+what+"_total") }
	if count("wants") > 0 { // the window may have had no step
		_, _ = fmt.Fprintf(&text, "\nfor each step: %.1f wants, %.1f hints, %.2f prefetches, "+
			"and %.1f messages from builders and %.1f to them\n"+
			"%.0f evaluations, of which the leader took %.0f, and %.0f were repeated",
			count("wants")/steps, count("hints")/steps, count("prefetches")/steps,
			count("builder_messages_received")/steps, count("builder_messages_sent")/steps,
			count("evaluations"), count("evaluations_own"), count("evaluations_repeated"))
	}
	_, _ = fmt.Fprintf(&text, "\n%.0f submissions were refused", count("refusals"))
	return strings.ReplaceAll(text.String(), "\n", "\n  ")
}
