package builder

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Only a thorough upload restores bytes that were lost below a tree which the cache takes to be whole.
func TestARerunUploadsThoroughly(t *testing.T) {
	f := startFarm(t, t.TempDir())
	command := (&step.Command{
		Platform: "default", CPUs: 1, Timeout: time.Hour, Run: []string{"touch", "out"}, Outputs: []step.Output{{Name: "out", Path: "out"}},
	}).Encode()
	id := step.Identify(command, content.Empty.Digest, f.image)
	for serial, rerun := range []bool{false, true} {
		lease := &wire.Lease{
			Name:    &wire.LeaseName{Term: 1, Serial: uint64(1 + serial)},
			Id:      id[:],
			Command: []byte(command),
			Image:   f.image[:],
			Rerun:   rerun,
		}
		f.check(f.stream.Send(&wire.LeaderMessage{Leases: []*wire.Lease{lease}}))
		// Of the farm's two ways to upload, only the plain one gives receipts.
		if success := f.report().GetSuccess(); success == nil || (len(success.GetReceipts()) == 0) != rerun {
			t.Errorf("rerun %v: got %v", rerun, success)
		}
	}
}
