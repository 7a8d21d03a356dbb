package audit

import (
	"strings"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// reports checks that the report, the log and the verdict of a Coin are those of one attempt, and that it failed only
// after all of its attempts.
func (v *Verdict) reports(b *build) {
	failed, verdict := b.result.Failure.Name == "step_failed", " passed\n"
	if b.job.Shape != workload.Coin || !failed && b.result.State != record.Succeeded {
		return
	}
	if failed {
		verdict = " failed\n"
	}
	var report workload.File
	for _, e := range b.answers {
		// A failed build exits with 1 whether its reports were in reach or not.
		if e.Reports == nil && (failed && (!e.Final || b.lapsed) || !failed && e.Files == nil) {
			continue
		}
		v.Reports++
		report = e.Reports[workload.CoinStep+"/"+workload.CoinReport]
		if !strings.HasPrefix(report.Text, b.job.Name()+" ") || !strings.HasSuffix(report.Text, verdict) ||
			failed && !strings.Contains(b.result.Failure.Message, strings.TrimSpace(report.Text)) {
			v.Broke(record.Reported, "build %s ended as %+v, and %s wrote the report %q", b.id, b.result, cite(e), report.Text)
		}
	}
	for _, step := range b.steps() {
		listed := step.Reports[workload.CoinReport].Digest
		if report.Digest != "" && !b.lapsed && (listed != report.Digest || !failed && step.Log != report.Digest) {
			v.Broke(record.Reported, "build %s wrote the report %s, and lists %+v", b.id, report.Digest, step)
		}
		if step.Attempts > workload.CoinAttempts || failed && step.Attempts < workload.CoinAttempts {
			v.Broke(record.Reported, "build %s allows %d attempts, and lists %+v", b.id, workload.CoinAttempts, step)
		}
	}
}
