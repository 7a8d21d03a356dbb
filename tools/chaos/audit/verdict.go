package audit

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// Violation is a broken promise, with its evidence.
type Violation struct {
	Promise  record.Promise
	Evidence string
}

// Verdict is what an audit found, and how much it looked at.
type Verdict struct {
	Violations []Violation

	Builds, Succeeded, Failed, Cancelled int
	Digests, Files, Entries, Snapshots   int
	Conflicts, Orderings                 int
	Commands, Unreachable, Faults        int
	Actions, Pins, Reports               int
	Replaced, Accounts                   int           // builds, by --again; answers about the farm's past
	Stops, Backups, HeldUp               int           // where runs were watched
	Windows                              int           // in which users' shares were compared
	Damaged, Missed                      int           // objects in the bucket, and the blobs that were then found gone
	Excused                              int           // builds that failed by faults beyond the bounds
	Gone                                 int           // when asked for after the retention time
	Slowest                              time.Duration // of all commands
}

// Judge checks a record that Collect has completed.
func Judge(events []record.Event, clocks Clocks) *Verdict {
	h := replayWithin(events, clocks.Retention)
	v := &Verdict{Gone: h.gone}
	v.commands(h)
	v.keys(h)
	for _, b := range h.builds {
		v.ending(h, b, clocks)
		v.reports(b)
		if b.result.State == record.Succeeded {
			v.files(h, b)
			v.listings(b)
			v.inputsFirst(b, h.underWay[b.job.Name()], clocks)
		}
	}
	v.digests(h)
	v.pins(h)
	v.past(h)
	v.actions(h, clocks.Retention)
	v.episodes(h)
	v.conflicts(h, v.trace(h, clocks), clocks)
	if v.Succeeded == 0 {
		v.Broke(record.BuildsEnd, "no build succeeded, so the record proves nothing")
	}
	return v
}

// Broke adds a violation.
func (v *Verdict) Broke(promise record.Promise, format string, args ...any) {
	v.Violations = append(v.Violations, Violation{promise, fmt.Sprintf(format, args...)})
}

// Print writes the first violations of each promise, and then a line of counts.
func (v *Verdict) Print(w io.Writer) {
	const most = 15
	slices.SortStableFunc(v.Violations, func(a, b Violation) int { return cmp.Compare(a.Promise, b.Promise) })
	seen := map[record.Promise]int{}
	for _, violation := range v.Violations {
		if seen[violation.Promise]++; seen[violation.Promise] <= most {
			fmt.Fprintf(w, "VIOLATION [%s] %s\n", violation.Promise, violation.Evidence)
		} else if seen[violation.Promise] == most+1 {
			fmt.Fprintf(w, "VIOLATION [%s] and more\n", violation.Promise)
		}
	}
	word := "PASS"
	if len(v.Violations) > 0 {
		word = "FAIL"
	}
	fmt.Fprintf(w, "%s violations=%d faults=%d builds=%d succeeded=%d failed=%d cancelled=%d excused=%d digests=%d files=%d "+
		"entries=%d snapshots=%d conflicts=%d orderings=%d actions=%d pins=%d reports=%d replaced=%d accounts=%d "+
		"stops=%d backups=%d held=%d windows=%d damaged=%d missed=%d commands=%d unreachable=%d gone=%d slowest=%s\n",
		word, len(v.Violations), v.Faults, v.Builds, v.Succeeded, v.Failed, v.Cancelled, v.Excused, v.Digests, v.Files,
		v.Entries, v.Snapshots, v.Conflicts, v.Orderings, v.Actions, v.Pins, v.Reports, v.Replaced, v.Accounts,
		v.Stops, v.Backups, v.HeldUp, v.Windows, v.Damaged, v.Missed, v.Commands, v.Unreachable, v.Gone,
		v.Slowest.Round(time.Millisecond))
}

// cite names a command so that it can be found in the record.
func cite(e record.Event) string {
	return fmt.Sprintf("`%s %s` (%s %s, %s, exit %d)", e.Op, strings.Join(e.Args, " "), e.Site,
		e.Start.UTC().Format("15:04:05.000"), e.Took().Round(time.Millisecond), e.Exit)
}

// quote is cite with the end of what the command printed.
func quote(e record.Event) string {
	tail := func(text string) string { return text[max(0, len(text)-500):] }
	return fmt.Sprintf("%s stdout %q stderr %q", cite(e), tail(e.Stdout), tail(e.Stderr))
}
