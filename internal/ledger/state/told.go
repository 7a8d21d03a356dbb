package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A build's told failures are part of its record in memory. On disk each has a row, so that one more does not write
// all the others again.
const (
	// maxTold is as many failures as end a build.
	maxTold = 1000
	// So do messages of toldBytes. Past that, with what the steps observed, it keeps only the start of each.
	toldBytes, shortMessageBytes = 16 << 20, 256
)

// HasTold reports whether a FailuresTold with that failure would add nothing to a build's record.
func HasTold(build *wire.Build, failure *wire.Failure) bool {
	told := build.GetToldFailures()
	return build == nil || build.GetResult() != nil || len(told) >= maxTold ||
		slices.ContainsFunc(told, func(f *wire.Failure) bool { return bytes.Equal(f.GetId(), failure.GetId()) })
}

const placeBytes = 2

func toldKey(build string, place int) []byte {
	return binary.BigEndian.AppendUint16(disk.Key(disk.PrefixTold, build), uint16(place))
}

func (a *application) noteTold(fact *wire.FailuresTold) Outcome {
	verdict, failures := Unknown, slices.Clone(fact.GetFailures())
	for i, failure := range failures {
		failures[i] = a.withAttempts(nil, failure)
	}
	for _, id := range append([]string{fact.GetBuild()}, fact.GetMoreBuilds()...) {
		if build := a.build(id); build != nil && build.GetResult() == nil {
			a.addTold(shallowCopy(build), failures)
			verdict = Recorded
		} else if a.keepsUnfinished(build) {
			a.addUnfinished(build, asUnfinished(failures))
		}
	}
	return Outcome{Verdict: verdict}
}

// shallowCopy returns a record to whose told failures one may append.
func shallowCopy(build *wire.Build) *wire.Build {
	copied := new(wire.Build)
	build.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.ToldFailures = slices.Clip(build.GetToldFailures())
	return copied
}

func (a *application) addTold(build *wire.Build, failures []*wire.Failure) {
	size, weigh := 0, func(f *wire.Failure) int { return len(f.GetMessage()) + len(f.GetObserved()) }
	for _, failure := range build.GetToldFailures() {
		size += weigh(failure)
	}
	for _, failure := range failures {
		if HasTold(build, failure) {
			continue
		}
		if size += weigh(failure); size > toldBytes {
			failure = proto.CloneOf(failure)
			failure.Message, failure.Observed = []byte(step.Shorten(string(failure.GetMessage()), shortMessageBytes)), nil
		}
		a.write(toldKey(build.GetId(), len(build.GetToldFailures())), failure)
		build.ToldFailures = append(build.ToldFailures, failure)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.builds[build.GetId()] = build
}

// loadTold follows the loading of the builds. Those that had one failure share it again.
func (s *State) loadTold() error {
	shared := map[content.Digest]*wire.Failure{}
	return s.disk.ScanPrefix(disk.PrefixTold, func(key, value []byte) (err error) {
		sum := content.Sum(value)
		if shared[sum] == nil {
			shared[sum], err = decodeRecord[wire.Failure](s.disk, value)
		}
		if build := s.builds[string(key[1:len(key)-placeBytes])]; err == nil && !HasTold(build, shared[sum]) {
			build.ToldFailures = append(build.ToldFailures, shared[sum])
		}
		return err
	})
}

// WithTold returns a record with other told failures. It shares all else.
func WithTold(build *wire.Build, failures []*wire.Failure) *wire.Build {
	other := shallowCopy(build)
	other.ToldFailures = failures
	return other
}

// putUnfinished stores a build's record, but for its told failures.
func (a *application) putUnfinished(build *wire.Build) Outcome {
	if proto.Equal(a.builds[build.GetId()], build) {
		return Outcome{Verdict: Repeated}
	}
	a.write(disk.Key(disk.PrefixUnfinished, build.GetId()), WithTold(build, nil))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.builds[build.GetId()] = build
	return Outcome{Verdict: Recorded}
}

// dropTold takes a copy of the record of a build that ends.
func (a *application) dropTold(build *wire.Build) {
	for place := range build.GetToldFailures() {
		a.batch.Delete(toldKey(build.GetId(), place))
	}
	build.ToldFailures = nil
}
