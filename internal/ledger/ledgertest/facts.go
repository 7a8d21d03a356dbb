// Package ledgertest makes facts for the ledger's tests.
package ledgertest

import (
	"strconv"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Step returns the identity of a numbered step.
func Step(number int) step.ID { return content.Sum(strconv.AppendInt(nil, int64(number), 10)) }

// StepOf returns the identity that a Result is for.
func StepOf(fact *wire.Fact) step.ID {
	return wire.ToDigest(fact.GetStepSucceeded().GetEntry().GetId())
}

// Result returns a typical success of a numbered step. Its one output depends on the step and the variant.
func Result(number int, variant string, receipts ...*wire.Receipt) *wire.Fact {
	id := Step(number)
	started := time.UnixMicro(1_800_000_000_000_000 + int64(number)*277)
	output := content.Ref{Digest: content.Sum(append(id[:], variant...)), Size: 125_000 + int64(id[0])}
	return &wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: &wire.StepSucceeded{
		Receipts: receipts,
		Entry: wire.FromEntry(&step.Entry{
			ID: id, Outputs: []content.Entry{{Name: "out", Node: content.File(output, false)}},
			Builder: "builder-" + strconv.Itoa(number%1000), Started: started, Recorded: started.Add(time.Duration(id[1]) * 13 * time.Millisecond),
		}),
	}}}
}
