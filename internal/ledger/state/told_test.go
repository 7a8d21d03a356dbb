package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestToldFailuresRewriteNoRecordAndLastUntilTheirBuildEnds(t *testing.T) {
	s := open(t, vfs.NewMem(), "ledger")
	tell := func(from, to int) {
		for i := from; i < to; i++ {
			failures := []*wire.Failure{{Id: fmt.Append(nil, i), Message: make([]byte, 8<<10)}}
			told := &wire.FailuresTold{Build: "a", MoreBuilds: []string{"unknown", "b"}, Failures: failures}
			apply(t, s, &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}})
		}
	}
	apply(t, s, accepted("a", "u"), accepted("b", "u"))
	tell(0, 200)
	record, err := s.disk.Get(disk.Key(disk.PrefixUnfinished, "a"))
	if must(t, err); len(record) > 100 {
		t.Errorf("the last failure wrote a record of %d bytes", len(record))
	}
	apply(t, s, image("default", "first")) // which writes both records
	tell(100, 300)
	before := s.Unfinished()
	must(t, s.Load())
	for i, build := range s.Unfinished() {
		if told := len(build.GetToldFailures()); told != 300 || !proto.Equal(build, before[i]) {
			t.Errorf("after a restart, %s has %d failures, or differs", build.GetId(), told)
		}
	}
	a, b := s.Unfinished()[0].GetToldFailures()[299], s.Unfinished()[1].GetToldFailures()[299]
	if len(a.GetMessage()) != 8<<10 || a != b {
		t.Errorf("the last message has %d bytes, or each build has its own copy", len(a.GetMessage()))
	}
	apply(t, s, finished("a", "cancelled"), finished("b", "cancelled"))
	must(t, s.disk.ScanPrefix(disk.PrefixTold, func(key, _ []byte) error { return fmt.Errorf("%q is left", key) }))
}
