package backup_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// In its first period a cluster need not look at what its hits have made. One that is restored may lack all of that.
func TestARestoredLedgerTakesNothingForStamped(t *testing.T) {
	accept := func(s *state.State, id string) *wire.Build {
		return apply(t, s, &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: id}}})[0].Build
	}
	s, _ := open(t, vfs.NewMem())
	period, _ := state.Pace(cluster.DefaultRetention)
	begun := &wire.TimePassed{Period: state.FirstPeriod, Age: state.FirstPeriod * period.Microseconds()}
	apply(t, s, &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: begun}},
		&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: version.Protocol}})
	if !accept(s, "before").GetAllStamped() {
		t.Fatal("the cluster is not in its first period")
	}
	file, err := write(s, func() {})
	must(t, err)
	files := vfs.NewMem()
	must(t, backup.Restore(files, "dir", bytes.NewReader(file)))
	restored, _ := open(t, files)
	if restored.Unfinished()[0].GetAllStamped() || accept(restored, "after").GetAllStamped() {
		t.Error("a build takes all hits for stamped")
	}
}
