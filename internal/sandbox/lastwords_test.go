package sandbox

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAStepThatTimesOutIsAskedToEndFirst(t *testing.T) {
	const hang = `; warn "ready\n"; sleep 1 while 1`
	f := start(t, Config{})
	for name, script := range map[string]string{
		"it succeeds":          `exec perl -e '$SIG{TERM} = sub { warn "hung\n"; exit 0 }` + hang + `'`,
		"its shell dies first": `perl -e '$SIG{TERM} = sub { select undef, undef, undef, 0.3; die "hung\n" }` + hang + `'; :`,
		"it goes on":           `exec perl -e '$SIG{TERM} = sub { warn "hung\n" }` + hang + `'`,
	} {
		var output strings.Builder
		var ready atomic.Bool
		spec := f.shell(script)
		spec.Timeout, spec.Stalled = time.Millisecond, func() bool { return !ready.Load() }
		spec.Output = cue(func(text string) {
			output.WriteString(text)
			ready.Store(true)
		})
		exit, err := f.Run(t.Context(), spec)
		if must(t, err); exit.Ending != TimedOut || output.String() != "ready\nhung\n" {
			t.Errorf("%s: the step %v, and printed %q", name, exit, output.String())
		}
		spec.Space.Release()
		f.expect(f.shell("sleep 0.2; echo next"), "next")
	}
}
