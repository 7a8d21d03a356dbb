package quorum_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
)

func TestAProvedMissTellsOfTheNodeThatItPassedOver(t *testing.T) {
	const slow = 0
	round, unheard := quorum.NewRound(quorum.Find, table(3), []content.Ref{content.RefOf([]byte{1})}, 0), 0
	round.Presumption = &content.Presumption{OnSilence: func(nodes int) { unheard = nodes }}
	round.Slow(slow)
	for requests := round.Next(); len(requests) > 0; requests = round.Next() {
		for _, request := range requests {
			if request.Node != slow {
				round.Answer(request.Node, 0, quorum.No)
			}
		}
	}
	decided := round.Decided()
	if presumed := round.Presumption.Made.Load(); !decided || presumed || unheard != 1 {
		t.Fatalf("decided: %v, presumed: %v, nodes unheard: %d", decided, presumed, unheard)
	}
}
