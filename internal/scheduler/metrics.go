package scheduler

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// smallBuildSteps is the most that a build may run and still expect a slot for each step at once.
const smallBuildSteps = 1000

// The counters have what happened while this scheduler led, so the cluster's figure is the sum over all.
type counters struct {
	addedWait                  *prometheus.HistogramVec
	builds                     *prometheus.CounterVec
	refusals, steps, conflicts prometheus.Counter

	wants, hints, answers, leases, prefetches        prometheus.Counter
	evaluations, ownEvaluations, repeatedEvaluations prometheus.Counter
	fromBuilders, toBuilders                         prometheus.Counter
}

func newCounters() *counters {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	t := &counters{
		addedWait: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "quarry_build_added_wait_seconds",
			Help:    "A successful build's time at the leader, less its longest chain of runs. A small build ran at most 1,000 steps.",
			Buckets: []float64{0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30, 60, 300},
		}, []string{"size"}),
		builds: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "quarry_builds_total", Help: "Builds that ended under this leader. Those that are farm_failed failed through the cluster's fault.",
		}, []string{"result"}),
		refusals:  counter("quarry_refusals_total", "Submissions refused for overload."),
		steps:     counter("quarry_steps_recorded_total", "New trace entries."),
		conflicts: counter("quarry_conflicts_total", "Results rejected because they differed from the trace."),

		wants:      counter("quarry_wants_total", "Steps that builds asked to have run, once for each build."),
		hints:      counter("quarry_hints_total", "Steps that builds said they would soon ask for."),
		answers:    counter("quarry_answers_total", "Results of steps, given to the builds that asked for them."),
		leases:     counter("quarry_leases_total", "Runs of steps that were given to builders."),
		prefetches: counter("quarry_prefetches_total", "Orders to builders to fetch inputs ahead of a step."),

		evaluations:         counter("quarry_evaluations_total", "Builds given to a scheduler to evaluate."),
		ownEvaluations:      counter("quarry_evaluations_own_total", "Evaluations that the leader took on itself."),
		repeatedEvaluations: counter("quarry_evaluations_repeated_total", "Builds given to a scheduler once more."),

		fromBuilders: counter("quarry_builder_messages_received_total", "Messages from builders."),
		toBuilders:   counter("quarry_builder_messages_sent_total", "Messages to builders."),
	}
	// A rate misses the first event of a series that did not start at 0.
	t.addedWait.WithLabelValues("small")
	t.addedWait.WithLabelValues("large")
	for _, result := range []string{"succeeded", "failed", "cancelled", "farm_failed"} {
		t.builds.WithLabelValues(result)
	}
	return t
}

func (t *counters) collectors() []prometheus.Collector {
	return []prometheus.Collector{
		t.addedWait, t.builds, t.refusals, t.steps, t.conflicts, t.wants, t.hints, t.answers, t.leases, t.prefetches,
		t.evaluations, t.ownEvaluations, t.repeatedEvaluations, t.fromBuilders, t.toBuilders,
	}
}

func (t *counters) cellWorked(counts cell.Counts) {
	t.wants.Add(float64(counts.Wants))
	t.hints.Add(float64(counts.Hints))
	t.answers.Add(float64(counts.Answers))
	t.leases.Add(float64(counts.Leases))
	t.prefetches.Add(float64(counts.Prefetches))
}

func (t *counters) worked(counts leader.Counts) {
	t.evaluations.Add(float64(counts.Evaluations))
	t.ownEvaluations.Add(float64(counts.OwnEvaluations))
	t.repeatedEvaluations.Add(float64(counts.RepeatedEvaluations))
}

func (t *counters) applied(outcomes []ledger.Outcome) {
	for i := range outcomes {
		switch outcome := &outcomes[i]; {
		case outcome.Fact.GetStepSucceeded() == nil:
		case outcome.Verdict == ledger.Recorded:
			t.steps.Inc()
		case outcome.Verdict == ledger.Differs:
			t.conflicts.Inc()
		}
	}
}

func (t *counters) ended(result *wire.BuildResult) {
	if failure := result.GetFailure(); failure != nil {
		t.builds.WithLabelValues(classify(step.FailureName(failure.GetName()))).Inc()
		return
	}
	t.builds.WithLabelValues("succeeded").Inc()
}

func (t *counters) waited(result *wire.BuildResult, addedWait time.Duration) {
	if result.GetFailure() != nil {
		return
	}
	size := "small"
	if result.GetProgress().GetRan() > smallBuildSteps {
		size = "large"
	}
	t.addedWait.WithLabelValues(size).Observe(max(addedWait, 0).Seconds())
}

// classify tells the failures that an operator must look into from those that a user must.
func classify(name step.FailureName) string {
	switch name {
	case step.BuilderLost, step.CacheUnavailable, step.NoBuilder, step.InternalError:
		return "farm_failed"
	case step.Cancelled:
		return "cancelled"
	default:
		return "failed"
	}
}

// loopPatience is how long the leader's loop may take to answer, and count as ready. That is twenty of its ticks.
const loopPatience = 2 * time.Second

// Unready implements monitor.Subject.
func (s *scheduler) Unready() string {
	if !s.ledger.Synced() {
		return "it has not caught up with a leader"
	}
	if s.shard.Usage().Memory >= 1 {
		return "its builds fill the memory that it has for evaluation"
	}
	if t, _ := s.standing(); t != nil {
		ctx, cancel := context.WithTimeout(t.ctx, loopPatience)
		defer cancel()
		if _, err := t.askAbout(ctx, message.BuildQuestion{Topic: message.Nothing}); err != nil && t.ctx.Err() == nil {
			return "it leads, and its loop does not answer"
		}
	}
	return ""
}

// Report implements monitor.Subject. Only the leader describes the cluster.
func (s *scheduler) Report(ctx context.Context, scrape monitor.Scrape) {
	usage := s.shard.Usage()
	scrape.Gauge("quarry_share_builds", "Unfinished builds that this scheduler evaluates.", float64(usage.Builds))
	scrape.Gauge("quarry_share_builds_in_line", "Those of them that wait for room on it.", float64(usage.InLine))
	scrape.Counter("quarry_share_evictions_total",
		"Evaluations that it has dropped for lack of memory, to repeat them later.", float64(usage.Evictions))
	scrape.Gauge("quarry_share_memory_ratio",
		"The part of its memory for evaluation that it could not free. Near 1 on all, add a scheduler.", usage.Memory)
	snapshot, err := s.Snapshot(ctx, nil)
	scrape.Flag("quarry_leader", "Whether this scheduler leads, and its loop answers.", err == nil)
	if err != nil {
		return
	}
	var builds, longestWait int64
	for _, queue := range snapshot.GetQueues() {
		builds, longestWait = builds+queue.GetBuilds(), max(longestWait, queue.GetLongestWait())
	}
	scrape.Gauge("quarry_builds_unfinished", "Builds that are accepted and have not ended.", float64(builds))
	scrape.Gauge("quarry_steps_running", "Distinct steps that hold slots.", float64(snapshot.GetRunning()))
	scrape.Gauge("quarry_queue_age_seconds", "How long the oldest waiting step has waited.", float64(longestWait)/1e6)
	scrape.Counter("quarry_step_backups_total", "Second runs of overdue steps.", float64(snapshot.GetBackups()))
	scrape.Counter("quarry_step_stops_total", "Batch steps stopped to make room.", float64(snapshot.GetStops()))
	scrape.Counter("quarry_steps_guessed_total", "Runs that speculate began.", float64(snapshot.GetGuessed()))
	reportNodes(scrape, snapshot.GetStatus().GetNodes())
	for _, load := range snapshot.GetPlatforms() {
		gauge := func(name, help string, value int64) {
			scrape.Gauge(name, help, float64(value), monitor.Label{Name: "platform", Value: string(load.GetPlatform())})
		}
		gauge("quarry_steps_waiting", "Distinct steps that wait for a builder.", load.GetWaiting())
		gauge("quarry_slots", "Slots of the builders that take work.", load.GetSlots())
		gauge("quarry_slots_busy", "Those of them that steps hold.", load.GetBusy())
		gauge("quarry_builders_wanted", "How many builders would run all present steps at once.", load.GetBuildersWanted())
	}
}

func reportNodes(scrape monitor.Scrape, nodes []*wire.NodeStatus) {
	type series struct{ kind, state string }
	counts := map[series]int{}
	for _, node := range nodes {
		state := "down"
		switch part := cluster.MemberState(node.GetState()); {
		case node.GetUp() && node.GetSynced():
			state = "synced"
		case part == cluster.Drained, part == cluster.NonVoting: // it may be stopped, so it must raise no alert
			continue
		case node.GetUp():
			state = "unsynced"
		}
		counts[series{node.GetRole(), state}]++
	}
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache, trust.RoleBuilder, trust.RoleGateway} {
		for _, state := range []string{"synced", "unsynced", "down"} {
			scrape.Gauge("quarry_nodes", "The cluster's nodes, as the leader sees them.", float64(counts[series{string(role), state}]),
				monitor.Label{Name: "kind", Value: string(role)}, monitor.Label{Name: "state", Value: state})
		}
	}
}
