package state

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// findImage returns where a build's image for a platform is, or belongs.
func findImage(build *wire.Build, platform string) (place int, has bool) {
	return slices.BinarySearchFunc(build.GetImages(), platform, func(held *wire.PlatformImage, platform string) int {
		return strings.Compare(held.GetPlatform(), platform)
	})
}

func (a *application) imagesFor(fact *wire.BuildAccepted) []*wire.PlatformImage {
	images := maps.Clone(a.images)
	for _, image := range fact.GetImages() {
		images[image.GetPlatform()] = image
	}
	return sortedValues(images)
}

func (a *application) setImage(image *wire.PlatformImage) Outcome {
	a.renewFloor(a.images[image.GetPlatform()], image)
	outcome := put(a, disk.PrefixImage, a.images, image.GetPlatform(), image)
	for _, build := range a.Unfinished() {
		place, has := findImage(build, image.GetPlatform())
		if has {
			continue
		}
		build = proto.CloneOf(build)
		build.Images = slices.Insert(build.Images, place, image)
		a.putUnfinished(build)
		outcome.Pinned = append(outcome.Pinned, build.GetId())
	}
	return outcome
}

// restart gives an unfinished build another image for a platform, by default the current one, in place of its own.
func (a *application) restart(fact *wire.BuildRestarted) Outcome {
	build, image := a.build(fact.GetId()), a.images[fact.GetPlatform()]
	if len(fact.GetImage()) > 0 {
		image = &wire.PlatformImage{Platform: fact.GetPlatform(), Image: fact.GetImage()}
	}
	place, has := findImage(build, fact.GetPlatform())
	if !has || image == nil || build.GetResult() != nil {
		return Outcome{Verdict: Unknown}
	}
	build = proto.CloneOf(build)
	build.Images[place] = image
	outcome := a.putUnfinished(build)
	outcome.Build, outcome.Image = build, image
	return outcome
}

// keepImagesOfResult undoes a restart that came too late for the evaluation, since questions go by the record.
func keepImagesOfResult(build *wire.Build) {
	for _, image := range build.GetResult().GetImages() {
		if place, has := findImage(build, image.GetPlatform()); has {
			build.Images[place] = image
		}
	}
	build.Result = proto.CloneOf(build.GetResult())
	build.Result.Images = nil
}
