package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestADifferenceWritesNoToldFailureAgain(t *testing.T) {
	s, check := open(t, vfs.NewMem(), "ledger"), accepted("a", "u")
	check.GetBuildAccepted().Request.Check, check.GetBuildAccepted().Request.KeepGoing = true, true
	const messageBytes = 8 << 10
	told := &wire.FailuresTold{Build: "a"}
	for i := range 200 {
		told.Failures = append(told.Failures, &wire.Failure{Id: fmt.Append(nil, i), Message: make([]byte, messageBytes)})
	}
	apply(t, s, ledgertest.Result(1, "usual"), check, &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}})

	id, differs := ledgertest.Step(1), ledgertest.Result(1, "odd")
	differs.GetStepSucceeded().Origin = &wire.Origin{Builds: []string{"a"}, Id: id[:], Step: []byte("flaky")}
	apply(t, s, differs)
	if noted := len(s.Unfinished()[0].GetDifferences()); noted != 1 {
		t.Fatalf("the build has %d differences", noted)
	}
	record, err := s.disk.Get(disk.Key(disk.PrefixUnfinished, "a"))
	if must(t, err); len(record) >= messageBytes {
		t.Errorf("a difference wrote a record of %d bytes", len(record))
	}
}
