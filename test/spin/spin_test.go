// Package spin_test checks ledger.pml, the model of the ledger's protocol, with the model checker Spin.
package spin_test

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

var (
	// Checks larger models. Off, since a run can take minutes and 8 GB. Turn it on after a change to the model, or to
	// the protocol for old disks. The gain is unmeasured; see journal/old-disks.md.
	full   = flag.Bool("full", false, "also make the runs that take minutes")
	memory = flag.Int("memory", 8000, "the most `MiB` for one run; see also -parallel")
)

// A run gives the model's macros. Those that it leaves out have the values at the top of the model.
type run struct {
	macros string
	slow   bool
}

func TestProtocolNeverForks(t *testing.T) {
	check(t, false, []run{
		{"ELECTIONS=2", false},
		{"LOSSES=0 UNSEEN=1", false},
		{"DESERTED LOSSES=0 UNSEEN=1", false},
		{"VOTERS=5 LOSSES=2", false},
		{"CHANGE=2 CACHE_LOSSES=0", false},
		{"FOUNDING ELECTIONS=2 LOSSES=0 CACHE_LOSSES=0 WRITES=0", false},
		{"CHANGE=5 WRITES=0", false},
		{"CHANGE=5 PERMIT_COPY WRITES=0", false},
		{"CHANGE=6 WRITES=0", false},

		{"ZONE CACHE_LOSSES=2", true},
		{"ZONE CACHE_LOSSES=2 LOSSES=0 UNSEEN=1", true},
		{"CHANGE=6", true},
		{"CHANGE=6 LOSSES=0 UNSEEN=1 CACHE_LOSSES=0", true},
		{"FOUNDING ELECTIONS=2 RESTARTS=1", true},
		{"FOUNDING VOTERS=5 ELECTIONS=2 LOSSES=0 CACHE_LOSSES=0 WRITES=0", true},
		{"CHANGE=5", true},
		{"CHANGE=5 PERMIT_COPY", true},
		{"CHANGE=5 PERMIT_COPY ELECTIONS=2 WRITES=0", true},
		{"ELECTIONS=2 LOSSES=0 UNSEEN=1", true},
		{"WRITES=2 UNSEEN=1", true},
		{"LOSSES=0 UNSEEN=1 RESTARTS=1", true},
		{"CHANGE=1", true},
		{"CHANGE=1 OLD_LIST ELECTIONS=2", true},
		{"CHANGE=1 LOSSES=0 UNSEEN=1 CACHE_LOSSES=0", true},
		{"CHANGE=2", true},
		{"CHANGE=2 LOSSES=0 UNSEEN=1", true},
		{"CHANGE=4 LOSSES=2 CACHE_LOSSES=0", true},
		{"VOTERS=5 UNSEEN=1", true},
		{"VOTERS=5 LOSSES=0 UNSEEN=2", true},
		{"VOTERS=5 ELECTIONS=2 LOSSES=2 CACHE_LOSSES=0", true},
		{"VOTERS=5 CHANGE=1 CACHE_LOSSES=0", true},
		{"VOTERS=5 CHANGE=3", true},
		{"VOTERS=5 CHANGE=3 LOSSES=2 CACHE_LOSSES=0", true},
		{"VOTERS=5 CHANGE=3 LOSSES=0 UNSEEN=1 CACHE_LOSSES=0", true},
	})
}

func TestWeakerRulesFork(t *testing.T) {
	check(t, true, []run{
		{"RELEASED", false},
		{"NO_TICKET ELECTIONS=2", false},
		{"NO_FENCE LOSSES=0 UNSEEN=1", false},
		{"ANY_MAJORITY LOSSES=0 UNSEEN=1", false},
		{"NO_PERMITS FOUNDING ELECTIONS=2 LOSSES=0 CACHE_LOSSES=0 WRITES=0", false},
		{"NO_PERMITS CHANGE=5 WRITES=0", false},
		{"FILE_PERMITS FOUNDING ELECTIONS=2 LOSSES=0 CACHE_LOSSES=0 WRITES=0", false},
		{"FILE_PERMITS CHANGE=5 WRITES=0", false},
		{"EARLY_FENCE DESERTED LOSSES=0 UNSEEN=1", false},
		{"SAME_TERM CHANGE=5 PERMIT_COPY WRITES=0", false},

		{"NO_IDENTITY CHANGE=5 PERMIT_COPY ELECTIONS=2 WRITES=0", true},
		{"ZONE ZONE_UNSEEN CACHE_LOSSES=2 LOSSES=0 UNSEEN=1", true},
		{"KEEP_TRUST CHANGE=5 PERMIT_COPY", true},
		{"RELEASED VOTERS=5 LOSSES=2", true},
		{"RELEASED CHANGE=1 OLD_LIST ELECTIONS=2", true},
	})
}

var statistics = regexp.MustCompile(`\d\S* states, stored`)

func check(t *testing.T, forks bool, runs []run) {
	t.Helper()
	t.Parallel()
	testkit.Need(t, "spin", "gcc")
	for _, r := range runs {
		if r.slow && !*full {
			continue
		}
		t.Run(r.macros, func(t *testing.T) {
			t.Parallel()
			report := r.search(t)
			t.Log(statistics.FindString(report))
			exhausted := strings.Contains(report, "errors: 0") && !strings.Contains(report, "Search not completed") && !strings.Contains(report, "too small")
			if forks && !strings.Contains(report, "pan:1: assertion violated") || !forks && !exhausted {
				t.Error(report)
			}
		})
	}
}

// search returns the verifier's report.
func (r run) search(t *testing.T) string {
	t.Helper()
	model, err := filepath.Abs("ledger.pml")
	if err != nil {
		t.Fatal(err)
	}
	generate := []string{"spin"}
	for macro := range strings.FieldsSeq(r.macros) {
		generate = append(generate, "-D"+macro)
	}
	optimise, buckets := "-O1", "-w20"
	if r.slow {
		optimise, buckets = "-O2", "-w26"
	}
	dir := t.TempDir()
	var output []byte
	for _, argv := range [][]string{
		append(generate, "-a", model),
		{"gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", fmt.Sprint("-DMEMLIM=", *memory), "-o", "pan", "pan.c"},
		{"./pan", "-n", "-m100000", buckets},
	} {
		command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		command.Dir = dir
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", argv[0], err, output)
		}
	}
	return string(output)
}
