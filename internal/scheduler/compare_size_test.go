package scheduler

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestStepsWithTheLongestListsOfOutputsCanBeCompared(t *testing.T) {
	text := make([]byte, rpc.MaxMessageSize/2)
	run := func(commandBytes int) *wire.ResolvedStep {
		entry := &wire.TraceEntry{Builder: "builder", Outputs: []*wire.NamedNode{{Name: text[:wire.MaxResultBytes]}}}
		return &wire.ResolvedStep{Command: text[:commandBytes], Entry: entry}
	}
	answer := &wire.Comparison{Step: run(wire.MaxResultBytes), Earlier: run(wire.MaxResultBytes)}
	err := fitComparison(answer)
	if err != nil || proto.Size(answer) > rpc.MaxMessageSize || answer.GetEarlier().GetEntry().GetBuilder() == "" {
		t.Errorf("the answer takes %d MiB: %v", proto.Size(answer)>>20, err)
	}
	err = fitComparison(&wire.Comparison{Step: run(len(text)), Earlier: run(len(text))})
	if err == nil || !strings.Contains(err.Error(), "256 MiB") {
		t.Errorf("two of the largest commands gave %v", err)
	}
}
