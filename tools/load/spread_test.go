package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheSpreadOfAPhaseIsOverWholeChains(t *testing.T) {
	known, accounts := map[string]*wire.BuildTimeline{}, []*account{nil}
	for i := int64(1); i <= 11; i++ {
		id, a := fmt.Sprint("build-", i), &account{job: new(job), seal: time.Duration(i) * time.Second}
		known[id] = &wire.BuildTimeline{Spans: []*wire.Span{
			{Name: []byte("configure"), Ended: 1000 * i, Timing: &wire.Timing{Stage: 1000 * i}},
			{Name: []byte("link"), Wanted: 1000 * i, Leased: 1000 * i, Ended: 3000 * i, Timing: &wire.Timing{Stage: 2000 * i}},
		}}
		for _, name := range []string{"configure", "link"} {
			a.hops = append(a.hops, hop{Link: oracle.Link{Step: &plan.Step{Name: name}, For: id},
				builder: name + "er", proposed: time.UnixMicro(0)})
		}
		a.job.build.ID, accounts = id, append(accounts, a)
	}
	known["build-11"].Spans[1].Timing = nil
	table := strings.Join(strings.Fields(spread(accounts, &timelines{known: known})), " ")
	for _, row := range []string{
		"10 of 12 chains", "client, seal 5000.0 9000.0 10000.0 build-10 ",
		"stage 15.0 27.0 30.0 build-10, most in link on linker ",
	} {
		if !strings.Contains(table, row) {
			t.Errorf("the table lacks %q: %s", row, table)
		}
	}
}
