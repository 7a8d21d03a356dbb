package state

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestARestartMovesOneUnfinishedBuildToTheCurrentImage(t *testing.T) {
	restarted := func(id, platform string) *wire.Fact {
		return &wire.Fact{Kind: &wire.Fact_BuildRestarted{BuildRestarted: &wire.BuildRestarted{Id: id, Platform: platform}}}
	}
	named := restarted("wide", "linux")
	named.GetBuildRestarted().Image = []byte("rare")
	play(t, []turn{
		{image("linux", "old"), Recorded},
		{accepted("moved", "ada"), Recorded},
		{accepted("wide", "ada"), Recorded},
		{accepted("left", "ada"), Recorded},
		{accepted("ended", "ada"), Recorded},
		{finished("ended", step.Cancelled), Recorded},
		{image("linux", "new"), Recorded},
		{restarted("moved", "linux"), Recorded},
		{restarted("moved", "linux"), Repeated},
		{named, Recorded},
		{restarted("moved", "arm"), Unknown},
		{restarted("ended", "linux"), Unknown},
		{restarted("absent", "linux"), Unknown},
	}, func(t *testing.T, s *State, _ []Outcome) {
		for id, want := range map[string]string{"moved": "new", "wide": "rare", "left": "old", "ended": "old"} {
			if build, err := s.Build(id); err != nil || string(build.GetImages()[0].GetImage()) != want {
				t.Errorf("%s: got %v, %v", id, build, err)
			}
		}
	})
}

func TestABuildThatEndsAsItIsRestartedKeepsTheImageOfItsResult(t *testing.T) {
	ended := finished("build", "")
	old := image("linux", "old").GetPlatformImage()
	ended.GetBuildFinished().Result = &wire.BuildResult{Images: []*wire.PlatformImage{old}}
	restarted := &wire.BuildRestarted{Id: "build", Platform: "linux"}
	play(t, []turn{
		{image("linux", "old"), Recorded},
		{accepted("build", "ada"), Recorded},
		{image("linux", "new"), Recorded},
		{&wire.Fact{Kind: &wire.Fact_BuildRestarted{BuildRestarted: restarted}}, Recorded},
		{ended, Recorded},
	}, func(t *testing.T, s *State, _ []Outcome) {
		build, err := s.Build("build")
		if err != nil || string(build.GetImages()[0].GetImage()) != "old" || build.GetResult().GetImages() != nil {
			t.Errorf("got %v, %v", build, err)
		}
	})
}
