package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/message"
)

// What a step once took is the wrong measure while similar steps are as late on other builders. Then an edit or the
// load has slowed them all, so the run says nothing of its builder, and gets no backup.
//
// Those builders may all be in other cells. So each cell tells the others of its late runs once a second, and a run
// that is still going is judged only when all have spoken since it was found to be late.

// maxLateRuns bounds what a cell tells. It is eight commands on each builder of a usual cell.
const maxLateRuns = 1024

// lateRuns are those of another cell.
type lateRuns struct {
	heard     time.Duration // when it last told them, or 0
	overrun   time.Duration // see message.Lateness
	byCommand map[history.Key][]message.LateRun
}

func (ep *epoch) hearLateness(p *peer, told *message.Lateness) {
	p.late = lateRuns{heard: ep.now, overrun: told.Overrun, byCommand: map[history.Key][]message.LateRun{}}
	for _, run := range told.Runs {
		command := history.Key(run.Key).Command()
		p.late.byCommand[command] = append(p.late.byCommand[command], run)
	}
}

// awaitsOtherCells reports whether some cell that may have builders has yet to say how late their runs are beside a.
func (ep *epoch) awaitsOtherCells(a *attempt) bool {
	return slices.ContainsFunc(ep.peers, func(p *peer) bool {
		return (p.greeted || p.awaitedUntil > 0) && p.late.heard < a.foundLate
	})
}

// lateness returns how many times its usual time a run has taken.
func lateness(took time.Duration, past history.Record) float64 {
	return float64(took+jitter) / float64(past.Usual+jitter)
}

// isCommon reports whether steps like a late run's have been at least half as late on other builders.
func (a *attempt) isCommon(late float64) bool { return a.widespread || late <= 2*a.elsewhere }

// markWidespread finds the steps that take long on several builders at once, for different commits.
func (ep *epoch) markWidespread(long []*attempt) {
	only := map[history.Key]*builder{}
	for _, a := range long {
		if b, seen := only[a.task.historyKey]; !seen {
			only[a.task.historyKey] = a.builder
		} else if b != a.builder {
			only[a.task.historyKey] = nil
		}
	}
	for key := range only {
		for _, p := range ep.peers {
			isSame := func(run message.LateRun) bool { return history.Key(run.Key) == key }
			if slices.ContainsFunc(p.late.byCommand[key.Command()], isSame) {
				only[key] = nil
			}
		}
	}
	for _, a := range long {
		a.widespread = a.widespread || only[a.task.historyKey] == nil
	}
}

// A lateCommand is the late runs of one command in one pool of this cell.
type lateCommand struct {
	pool    *pool
	command history.Key
	runs    []*attempt
	worst   map[*builder]ratedRun // the latest of them on each builder
}

type ratedRun struct {
	*attempt
	lateness float64
}

// groupByCommand takes the runs whose processes have begun, and keeps their order.
func (wd *watchdog) groupByCommand(long []*attempt) (commands []*lateCommand) {
	type kind struct {
		pool    *pool
		command history.Key
	}
	kinds := map[kind]*lateCommand{}
	for _, a := range long {
		if a.began == 0 {
			continue
		}
		k := kind{a.task.pool, a.task.historyKey.Command()}
		if kinds[k] == nil {
			kinds[k] = &lateCommand{pool: k.pool, command: k.command, worst: map[*builder]ratedRun{}}
			commands = append(commands, kinds[k])
		}
		c, late := kinds[k], wd.latenessOf(a.task.historyKey, wd.now-a.began)
		if c.runs = append(c.runs, a); c.worst[a.builder].attempt == nil || late > c.worst[a.builder].lateness {
			c.worst[a.builder] = ratedRun{a, late}
		}
	}
	return commands
}

// latenessOf returns 0 for a step without a history.
func (wd *watchdog) latenessOf(key history.Key, took time.Duration) float64 {
	if past, _ := wd.history.Times(key); past.Runs > 0 {
		return lateness(took, past)
	}
	return 0
}

// compareByCommand notes for each run the lateness that its command has reached on half of the other builders. Fewer
// could be stragglers too. Half of this cell's are enough, since a command's steps mostly stay in one cell.
func (wd *watchdog) compareByCommand(c *lateCommand) {
	var ranked []float64
	for _, run := range c.worst {
		ranked = append(ranked, run.lateness)
	}
	c.noteReached(ranked, len(c.pool.Members))
	for _, p := range wd.peers {
		for _, run := range p.late.byCommand[c.command] {
			ranked = append(ranked, wd.latenessOf(history.Key(run.Key), run.Took+wd.now-p.late.heard))
		}
	}
	if len(ranked) > len(c.worst) {
		c.noteReached(ranked, c.pool.FarmMembers())
	}
}

// noteReached takes the worst lateness on each of some builders, which are among so many.
func (c *lateCommand) noteReached(ranked []float64, builders int) {
	slices.Sort(ranked)
	for _, a := range c.runs {
		at := len(ranked) - max(builders/2, 1)
		if at >= 0 && c.worst[a.builder].lateness >= ranked[at] {
			at-- // past its own builder
		}
		if at >= 0 {
			a.elsewhere = max(a.elsewhere, ranked[at])
		}
	}
}

// tellLateness comes once a second. The commands that are late on most builders go first.
func (ep *epoch) tellLateness(commands []*lateCommand) {
	if len(ep.peers) == 0 {
		return
	}
	told := &message.Lateness{}
	for _, p := range ep.Fleet.Staffed {
		told.Overrun = max(told.Overrun, p.Work.overruns[0].lost)
	}
	slices.SortStableFunc(commands, func(a, b *lateCommand) int { return cmp.Compare(len(b.worst), len(a.worst)) })
	for _, c := range commands {
		for _, a := range c.runs {
			if c.worst[a.builder].attempt == a && len(told.Runs) < maxLateRuns {
				told.Runs = append(told.Runs, message.LateRun{Key: uint64(a.task.historyKey), Took: ep.now - a.began})
			}
		}
	}
	for _, p := range ep.peers {
		p.message().Lateness = told
	}
}
