package scheduler

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAResultIsNotRecordedWithoutAFieldOfALaterRelease(t *testing.T) {
	plain, later := new(wire.Success), new(wire.Success)
	later.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	reports := []*wire.Report{
		{Outcome: &wire.Report_Success{Success: plain}}, {Outcome: &wire.Report_Success{Success: later}},
	}
	screen(&wire.BuilderMessage{Reports: reports}, version.Protocol)
	if reports[0].GetSuccess() != plain || reports[1].GetFault() == nil {
		t.Errorf("got %v", reports)
	}
}
