package shard

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestAPreviewWakesABuildThatRests(t *testing.T) {
	h := newHost(t)
	record, wants := h.begin("a", 1)
	e := h.started[0]
	h.takeNews(e, evaluator.Progress{}, true)
	h.Receive(h.stream, &Orders{Previews: []Preview{{record.GetAcceptedIndex(), step.Preview{ID: wants[0].ID}}}})
	if news, ok := h.takeNews(e, evaluator.Progress{}, true); !ok || len(news.Previews) != 1 || len(news.Answers) > 0 {
		t.Errorf("got %+v", news)
	}
}

func TestNoRecipeIsFetchedAheadWhileThereIsALine(t *testing.T) {
	h := newHost(t)
	record, _ := h.begin("a", 1)
	e := h.started[0]
	if h.takeNews(e, evaluator.Progress{}, true); !slices.ContainsFunc(h.arriveAll(20, oneUser), waits) {
		t.Fatal("there is no line")
	}
	if h.Receive(h.stream, &Orders{Previews: []Preview{{Build: record.GetAcceptedIndex()}}}); !e.resting {
		t.Error("the preview has woken the build")
	}
}
