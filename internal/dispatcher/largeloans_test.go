package dispatcher_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestNoMessageBetweenCellsGrowsWithTheNumberOfLargeSteps(t *testing.T) {
	const stepBytes = wire.PartBytes * 2 / 3
	r := newRegion(t, 0, []int{1}, []int{16})
	largest := 0
	r.carries = func(_ *regionCell, _ int, loans *message.Loans) bool {
		largest = max(largest, proto.Size(loans.Wire()))
		return true
	}
	inputs := []content.Mount{{Path: "link", Node: content.Link(strings.Repeat("t", stepBytes))}}
	var all []step.Want
	for i := range 20 {
		all = append(all, wide(fmt.Sprint(i), 2))
		all[i].Inputs = inputs
	}
	b := r.submit(r.cells[0], "build", "ada", wire.Normal, all...)
	r.pass(time.Second)
	r.reconnect(r.cells[0], r.cells[1]) // so that the running ones are claimed anew
	r.finish()
	r.wantOutcome(b, "")
	if largest < stepBytes || largest > wire.PartBytes || len(r.startsOn) != len(all) {
		t.Errorf("the largest message has %d bytes, and the runs are %q", largest, r.startsOn)
	}
}

func TestAStepThatCannotBeSentToAnotherCellFails(t *testing.T) {
	for name, spoilt := range map[string]func(*message.Loans) bool{
		"request": func(loans *message.Loans) bool { return len(loans.Requests) > 0 },
		"lease":   func(loans *message.Loans) bool { return len(loans.ToBuilders) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 0, []int{1}, []int{2})
			r.carries = func(from *regionCell, to int, loans *message.Loans) bool {
				if spoilt(loans) {
					from.Undeliverable(to, loans, errors.New("spoilt"))
					r.reconnect(from, r.cells[to])
				}
				return !spoilt(loans)
			}
			b := r.submit(r.cells[0], "build", "ada", wire.Normal, wide("link", 2))
			r.finish()
			r.wantOutcome(b, step.LimitExceeded)
		})
	}
}
