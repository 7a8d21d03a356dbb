package wire_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// BenchmarkFits takes the commonest fact, which the leader checks twice and each follower once.
func BenchmarkFits(b *testing.B) {
	fact := &wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: &wire.StepSucceeded{
		Entry: &wire.TraceEntry{Outputs: []*wire.NamedNode{{}}}, Receipts: []*wire.Receipt{{}, {}},
	}}}
	for b.Loop() {
		wire.Fits(fact, version.Protocol)
	}
}
