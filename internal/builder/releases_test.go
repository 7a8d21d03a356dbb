package builder

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestABuilderPassesOverHandlingOfALaterRelease(t *testing.T) {
	f := startFarm(t, t.TempDir())
	known := step.Command{
		Platform: step.DefaultPlatform, CPUs: 1, Timeout: time.Hour, Run: []string{"touch", "out"},
		Outputs: []step.Output{{Name: "out", Path: "out"}},
	}
	command := "\x80\x00\x04\x00\x00\x00\x01" + known.Encode() // with a fourth field
	id := step.Identify(command, content.NewDirectory(nil).Digest, f.image)
	f.check(f.stream.Send(&wire.LeaderMessage{Leases: []*wire.Lease{
		{Name: &wire.LeaseName{Term: 1, Serial: 1}, Id: id[:], Slots: 1, Command: []byte(command), Image: f.image[:]},
	}}))
	if report := f.report(); report.GetSuccess() == nil {
		t.Errorf("got %v", report)
	}
}
