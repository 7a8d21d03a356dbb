package leader

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// runningShown bounds the running steps that Waits names.
const runningShown = 10

// activities has a reason and a message for each. The message takes the evaluator's name.
var activities = map[shard.Activity][2]string{
	shard.Evaluating:        {wire.WaitScheduler, "%s is working out which steps are needed"},
	shard.Finished:          {wire.WaitScheduler, "%s has the result, and the schedulers are recording it"},
	shard.AwaitingLedger:    {wire.WaitScheduler, "%s has yet to hear that the build was accepted"},
	shard.AwaitingMemory:    {wire.WaitMemory, "other builds fill the memory that %s has for evaluation (memory_bytes)"},
	shard.BehindOthers:      {wire.WaitMemory, "builds that wait for builders fill its part of the memory of %s"},
	shard.AwaitingProcessor: {wire.WaitProcessor, "other builds keep the processors of %s busy"},
	shard.ReadingCache:      {wire.WaitCache, "%s is reading recipes or directories from the cache"},
	shard.WritingCache:      {wire.WaitCache, "%s is storing merged directories in the cache"},
	shard.CheckingCache:     {wire.WaitCache, "%s is checking that the cache has the outputs"},
	shard.PausedForCache:    {wire.WaitCache, "a cache node has restarted or lost content, and %s pauses before it tries again"},
}

// progressWith takes the steps on builders, and those of them that have left their slots.
func (b *Build) progressWith(running, storing int) *wire.Progress {
	progress := b.Status.Progress.Wire()
	left := max(progress.GetTotal()-progress.GetRan()-progress.GetCached(), 0)
	progress.Running = max(min(int64(running-storing), left), 0)
	progress.Storing = min(int64(storing), left-progress.GetRunning())
	return progress
}

// Waits replies with what a build waits for.
func (l *Leader) Waits(b *Build, reply func(*wire.BuildWaits)) {
	question := message.BuildQuestion{Build: b.Record.GetId(), Topic: message.Obstacles}
	l.Owner.Ask(question, func(inCells message.BuildReply) { reply(l.waits(b, inCells)) })
}

func (l *Leader) waits(b *Build, inCells message.BuildReply) *wire.BuildWaits {
	running := inCells.Steps
	answer := &wire.BuildWaits{Build: b.Record.Summary(), OnBuilders: int64(len(running)), InLine: int64(max(b.Status.Progress.Wanted-len(running), 0))}
	answer.Build.Progress = b.progressWith(inCells.Running, inCells.Storing)
	if !l.config.Caches.Writable() {
		answer.Waits = append(answer.Waits, &wire.Wait{Reason: wire.WaitCache, Message: []byte("too few cache nodes take writes; 'quarry status' shows which")})
	}
	if l.trial.holds(b) {
		answer.Waits = append(answer.Waits, &wire.Wait{Reason: wire.WaitScheduler, Message: []byte("schedulers have crashed, and it waits while builds are tried in turn to find the cause")})
	} else if b.Status.Activity != shard.Resting || b.evaluator == nil {
		answer.Waits = append(answer.Waits, b.wait(b.Status.Activity))
	}
	answer.Waits = append(answer.Waits, inCells.Obstacles...)
	for _, step := range running[:min(len(running), runningShown)] {
		answer.Waits = append(answer.Waits, stepWait(step, l.host.Now()))
	}
	if len(answer.GetWaits()) == 0 { // its answers are on their way
		answer.Waits = append(answer.Waits, b.wait(shard.Evaluating))
	}
	return answer
}

func (b *Build) wait(activity shard.Activity) *wire.Wait {
	if b.evaluator == nil {
		return &wire.Wait{Reason: wire.WaitScheduler, Message: []byte("the scheduler that evaluated the build is gone, and it is in line for another")}
	}
	text := activities[activity]
	return &wire.Wait{Reason: text[0], Message: fmt.Appendf(nil, text[1], b.evaluator.name)}
}

func stepWait(step message.Running, now time.Time) *wire.Wait {
	message := "staging or running on " + step.Run.Builder
	if step.Storing {
		message = "storing its outputs from " + step.Run.Builder
	}
	if step.Overdue != "" {
		message += ", as a backup of a run that is overdue on " + step.Overdue
	} else if step.Run.Attempts > 1 {
		message += ", after an attempt that was lost, stopped or killed"
	}
	wait := &wire.Wait{Reason: wire.WaitStep, Message: []byte(message), Step: []byte(step.Name), Id: step.ID[:], Builder: step.Run.Builder}
	if !step.Run.Leased.IsZero() {
		wait.Waited = now.Sub(step.Run.Leased).Microseconds()
	}
	return wait
}
