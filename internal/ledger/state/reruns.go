package state

import (
	"encoding/binary"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rerun that agrees leaves the trace as it is. So a check has a row for each, from which any leader can tell how far it came.
// A check that succeeds has rerun every step, and keeps none.

// rerunRange returns the bounds of a build's rows. They go by its index, since another build may take over its id.
func rerunRange(build *wire.Build) (from, to []byte) {
	key := func(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{disk.PrefixRerun}, index) }
	return key(build.GetAcceptedIndex()), key(build.GetAcceptedIndex() + 1)
}

func (a *application) noteAgreement(origin *wire.Origin, rerun *step.Entry) {
	for _, id := range origin.GetBuilds() {
		if build := a.builds[id]; build.GetRequest().GetCheck() && build.GetResult() == nil {
			from, _ := rerunRange(build)
			a.write(append(from, origin.GetId()...), &wire.Span{Id: rerun.ID[:], Name: origin.GetStep(), State: wire.SpanRan, Builder: rerun.Builder})
		}
	}
}

func (a *application) dropReruns(build *wire.Build) {
	if build.GetRequest().GetCheck() {
		a.batch.DeleteRange(rerunRange(build))
	}
}

// dropForgottenReruns comes before a forgotten build's record is removed or replaced.
func (a *application) dropForgottenReruns(id string) {
	build, err := a.storedBuild(id)
	if a.check(err); a.isForgotten(build) {
		a.dropReruns(build)
	}
}

// AgreedReruns returns the reruns that agreed while a check waited, unless that has succeeded. Each has its entry's id, and no times.
func (s *State) AgreedReruns(build *wire.Build) (spans []*wire.Span, err error) {
	from, to := rerunRange(build)
	err = s.disk.Scan(from, to, func(_, value []byte) error {
		span, err := decodeRecord[wire.Span](s.disk, value)
		spans = append(spans, span)
		return err
	})
	return spans, err
}
