package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

func raised(protocol uint32) *wire.Fact {
	return &wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: protocol}}
}

func withUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	return message
}

func TestAnUnknownFactStopsTheStateAndDamagesNothing(t *testing.T) {
	deep := succeeded(richEntry())
	withUnknownField(deep.GetStepSucceeded().GetEntry().GetOutputs()[0])
	encoded := func(facts ...*wire.Fact) []byte {
		data, _ := proto.Marshal(&wire.FactBatch{Facts: facts})
		return data
	}
	whole, _ := proto.Marshal(deep)
	for name, fact := range map[string]*wire.Fact{
		"a part": {Kind: &wire.Fact_Part{Part: &wire.FactPart{Data: whole, Last: true}}},
		"a kind": withUnknownField(new(wire.Fact)), "a field": deep, "a protocol": raised(version.Protocol + 1),
	} {
		s := open(t, vfs.NewMem(), "/ledger")
		_, err := s.ApplyEncoded(1, [][]byte{encoded(raised(version.Protocol)), encoded(succeeded(richEntry()), fact)})
		if !errors.Is(err, ErrOutdated) || s.disk.Failure() != nil {
			t.Errorf("%s: got %v, and the disk has %v", name, err, s.disk.Failure())
		}
		if s = reopen(t, s); s.Applied() != 0 || len(listTrace(t, s)) != 0 {
			t.Errorf("%s: the entry counts as applied", name)
		}
	}
	plain := succeeded(richEntry())
	got := wire.Within(encoded(plain, deep, plain), new(wire.FactBatch), version.Protocol)
	if string(got) != string(encoded(plain, plain, plain)) {
		t.Errorf("a leader would propose %v for %v", got, deep)
	}
}

func TestTheProtocolIsKeptAndNeverFalls(t *testing.T) {
	s := open(t, vfs.NewMem(), "/ledger")
	apply(t, s, raised(version.Protocol), raised(version.Protocol-1))
	if got := reopen(t, s).RecordedProtocol(); got != version.Protocol {
		t.Errorf("it is %d", got)
	}
}

func BenchmarkCheckingThatAResultIsKnown(b *testing.B) {
	fact := succeeded(richEntry())
	for b.Loop() {
		wire.Fits(fact, version.Protocol)
	}
}
