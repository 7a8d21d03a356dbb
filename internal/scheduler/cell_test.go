package scheduler

import (
	"context"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger"
)

func TestFactsDoNotPileUpForACellThatHasHung(t *testing.T) {
	c := &cellHost{events: newMailbox[func()]()}
	c.ctx, c.end = context.WithCancel(t.Context())
	batch := make([]ledger.Outcome, 1024)
	for range maxUnheard / len(batch) {
		c.hear(batch)
	}
	if c.ctx.Err() != nil {
		t.Fatal("the cell has ended within its bound")
	}
	for range 10 {
		c.hear(batch)
	}
	if waiting := len(c.events.take()) * len(batch); c.ctx.Err() == nil || waiting > maxUnheard+len(batch) {
		t.Errorf("%d outcomes wait, and the cell's end is %v", waiting, c.ctx.Err())
	}
}
