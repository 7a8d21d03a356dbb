package execute

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// shellImage is an image with a shell at /tools/sh, and what more has below "r".
func (r *rig) shellImage(t *testing.T, more files) content.Mount {
	tree := files{}
	for path, value := range withShell(t, more) {
		tree[path[len("r/"):]] = value
	}
	return r.mount(content.ImagePath, tree)
}

func TestAStepSeesItsImageInPlaceOfTheSystem(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		r.imageMoved.Store(true) // which is nothing to such a step
		command := shell(`read -r version </etc/version; read -r in <in; : >/tmp/new >/dev/null; test -d /proc/self
			! (: >/etc/version) 2>/dev/null; echo $version $in /etc/* /tmp/* /build/* /usr/bin/* >out`, "out")
		command.Run[0] = "/tools/sh"
		for _, version := range []string{"1", "2", "1"} {
			image := r.shellImage(t, files{"r/etc/version": version + "\n", "r/tmp/old": "", "r/build/old": ""})
			got := r.text(command, image, content.Mount{Path: "in", Node: r.node("x\n")})
			if want := version + " x /etc/version /tmp/new /build/in /usr/bin/*\n"; got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	})
}

func TestALinkInAnImageHidesNoLookOfAWorkspaceStep(t *testing.T) {
	r := newRig(t, 1<<30)
	command := inWorkspace("read -r text </opt/sources/read")
	command.Run[0] = "/tools/sh"
	image := r.shellImage(t, files{"r/opt/sources": "->" + command.Workspace.Mounts[1].Path, "r/home": "/"})
	attempt, err := r.try(command, image, r.mount(content.LayerPath, files{"b": "/", "s/read": "x\n", "s/unread": "x"}))
	if err != nil {
		t.Fatal(err)
	}
	record, err := observe.Decode(r.bytes(attempt.Observed.Record))
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(record.Looks, observe.Look{Path: "s/read", Sight: observe.Node}) || len(record.Looks) > 2 ||
		!record.HoldsPath {
		t.Errorf("got %+v", record)
	}
}

func TestAStepThatDeclaresNothingOffersAnEmptyDirectory(t *testing.T) {
	r := newRig(t, 1<<30)
	if got := r.output(step.Command{Run: []string{"touch", "ignored"}}); got != r.expected(files{}) {
		t.Errorf("got %v", got)
	}
}
