package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyHoldUpsAreReadAsVoidRuns(t *testing.T) {
	const (
		again   = `level=INFO msg="running a step again" step=0 reason=`
		heldUp  = `"the builder held the step up for 1.2s: it waited for its files"`
		stalled = `"the step's reads waited too long for the cache"`
		late    = "time=2026-01-01T00:00:02.000Z "
	)
	n := &Node{Role: builder, Log: filepath.Join(t.TempDir(), "log")}
	if err := os.WriteFile(n.Log, []byte(strings.Join([]string{
		"time=2026-01-01T00:00:00.000Z " + again + heldUp + " id=early",
		late + again + heldUp + " id=held",
		late + again + `"the step's files outgrew its memory" id=outgrew`,
		late + `level=WARN msg="handing back a step" step=0 error=` + stalled + " id=stalled",
	}, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	voids, err := (&Cluster{Nodes: []*Node{n}}).VoidRuns(time.Date(2026, 1, 1, 0, 0, 1, 0, time.UTC))
	var steps []string
	for _, void := range voids {
		steps = append(steps, void.Subject)
	}
	if err != nil || !slices.Equal(steps, []string{"held", "stalled"}) {
		t.Errorf("got %v, %v", steps, err)
	}
}
