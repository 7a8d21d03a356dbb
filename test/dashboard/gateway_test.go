package dashboard_test

import (
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestBazelsActionsCountInTheirUsersSlotTimeAlsoUnderTheNextLeader(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=3", "--caches=1", "--builders=1", "--slots=1", "--gateways=1")
	w, gate := c.Workspace(t), harness.NewGate(t)
	root := serve(t, w)
	bazel, err := remote.Dial(remote.Flags(w.Quarry("bazelrc").Expect(t, 0).Stdout))
	harness.Check(t, err)
	defer bazel.Conn.Close()
	ctx := remote.InInvocation(t.Context(), markup)
	command := remote.Encode(&repb.Command{Arguments: []string{"sh", "-c", gate.Command()}})
	action := remote.Encode(&repb.Action{CommandDigest: remote.Digest(command), InputRootDigest: remote.Digest("")})
	harness.Check(t, bazel.Upload(ctx, command))
	harness.Check(t, bazel.Upload(ctx, action))
	stream, err := bazel.Execute(ctx, &repb.ExecuteRequest{ActionDigest: remote.Digest(action)})
	harness.Check(t, err)
	gate.AwaitArrival()

	b.open(root)
	b.await("#invocations", markup)
	type row struct {
		User        string
		SlotSeconds float64 `json:"slot_seconds"`
	}
	user := harness.DecodeLines[row](t, w.JSON(0, "builds", "--invocations"))[0].User
	slotSeconds := func() float64 {
		for _, row := range harness.DecodeLines[row](t, w.JSON(0, "usage")) {
			if row.User == user {
				return row.SlotSeconds
			}
		}
		return 0
	}
	harness.Await(t, "the action to count", func() bool { return slotSeconds() >= 2 })
	gate.Open()
	_, err = remote.Await(stream, nil)
	harness.Check(t, err)
	told := slotSeconds()
	c.Leader(t).Kill(t)

	b.open(root + "usage")
	b.await("#users tr:nth-child(2)", user)
	b.awaitTrue("parseFloat(document.querySelector('#users tr:nth-child(2) td:nth-child(2)').textContent) > 0")
	b.expect("[...document.querySelectorAll('#busy .running')].some(column => column.getAttribute('height') > 0)")
	if now := slotSeconds(); now < told {
		t.Errorf("the next leader knows of %v s, and the last one told of %v s", now, told)
	}
}
