package audit

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// commands checks each event by itself: that it ended, printed JSON, and exited as it should.
func (v *Verdict) commands(h *history) {
	for _, e := range h.events {
		switch e.Op {
		case record.OpFault:
			v.Faults++
			continue
		case record.OpOutage, record.OpRun, record.OpVoid, record.OpCount, record.OpBazelrc:
			continue
		case record.OpDamage:
			v.Damaged += len(e.Args) / 2
			continue
		case record.OpProblem:
			v.Broke(record.Promise(e.Subject), "at %s: %s", e.End.UTC().Format(time.TimeOnly), e.Stderr)
			continue
		}
		if e.Op == record.OpStatus && strings.Contains(e.Stdout, "two histories") {
			v.Broke(record.OldDisk, "the ledger has forked: %s", quote(e))
		}
		v.Commands++
		v.Slowest = max(v.Slowest, e.Took())
		_, notJSON := record.Lines[json.RawMessage](e)
		switch {
		case e.Exit == record.Hung:
			v.Broke(record.BuildsEnd, "hung: %s", quote(e))
		case notJSON != nil:
			v.Broke(record.Commands, "not JSON: %s", quote(e))
		case e.Exit == record.ExitUnreachable:
			v.Unreachable++
			v.gaveUp(h, e)
		case h.foundDamage(e):
			v.Missed++
		default:
			v.exitCode(e)
		}
	}
}

// gaveUp checks that a command which found the cluster unreachable had tried for as long as the manual says, and
// that its site was not being served meanwhile.
func (v *Verdict) gaveUp(h *history, e record.Event) {
	const recoveryTime = 8 * time.Second // for a command to notice that the cluster is back
	least := 10 * time.Second
	if e.Op == record.OpWait {
		least = time.Minute
	}
	if e.Op != record.OpStatus && e.Took() < least {
		v.Broke(record.Commands, "gave up within %s: %s", least, quote(e))
	}
	for _, other := range h.events {
		if other.Op == record.OpBuild && other.Site == e.Site && other.Exit == 0 && other.Files != nil &&
			other.Start.After(e.Start) && e.End.Sub(other.Start) < 45*time.Second && e.End.Sub(other.End) > recoveryTime &&
			!h.longOutage("cache", e.Start, e.End) {
			v.Broke(record.Commands, "gave up, although %s worked from the same site: %s", cite(other), quote(e))
			return
		}
	}
}

func (v *Verdict) exitCode(e record.Event) {
	want, promise := 0, record.Commands
	switch e.Op {
	case record.OpBuild, record.OpWait:
		answer := record.Answer[record.Build](e)
		detached := e.Job != nil && e.Job.Detach
		switch {
		case e.Job != nil && e.Job.Clash:
			want, promise = record.ExitUsage, record.Kept
		case e.Job != nil && e.Job.Lacking:
			want = record.ExitUsage
		case answer.State == record.Refused && e.Job != nil && e.Job.NoRetry:
			want = record.ExitOverloaded
		case answer.State == record.Failed && detached && e.Exit == 0: // a repeated key, and only acceptance was asked
		case answer.State == record.Failed:
			want = record.ExitFailed
		case answer.State == record.Succeeded:
			promise = record.OutputsKept
		case e.Op == record.OpWait && e.Exit == record.ExitUsage:
			promise = record.Kept
		case !detached || answer.State != record.Accepted || answer.ID == "":
			v.Broke(record.Commands, "no result: %s", quote(e))
			return
		}
	case record.OpCluster:
		if e.Exit == record.ExitUsage {
			return // refused, and repeated until it works
		}
	case record.OpUnpin:
		return // a repeat finds no such pin, and the rule on pins sees whether it is gone
	case record.OpPin:
		promise = record.Pinned
	case record.OpCat:
		promise = record.OutputsKept
	case record.OpRead:
		promise = record.Gateway
	case record.OpSteps, record.OpCancel:
		promise = record.Kept
	case record.OpTrace:
		if e.Exit == record.ExitFailed && e.Subject != record.AllEntries {
			return // the rule on the trace knows whether there is an entry
		}
	}
	if e.Exit != want {
		v.Broke(promise, "want exit %d: %s", want, quote(e))
	}
}
