package bazel

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"slices"
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestAnInvocationIsListedWhileItHasActions(t *testing.T) {
	t.Parallel()
	c, gate := up(t, "--builders", "1", "--schedulers", "1", "--caches", "1"), harness.NewGate(t)
	w, s := c.Workspace(t), open(t, c)
	type row struct {
		ID               string
		Running, Waiting int
	}
	list := func(user string) []row {
		return harness.DecodeLines[row](t, w.JSON(0, "builds", "--invocations", "--user="+user))
	}
	s.ctx = remote.InInvocation(s.ctx, "run <b>7")
	_, stream := s.begin(s.dice(gate.Command(), &repb.Action{}))
	harness.Await(t, "it to be listed", func() bool {
		rows := list("")
		return len(rows) == 1 && rows[0] == row{ID: "run <b>7", Running: 1}
	})
	equal(t, "another user's", len(list("nobody")), 0)
	contains(t, w.Quarry("builds", "--invocations").Expect(t, 0).Stdout, "RUNNING", "run <b>7")
	contains(t, buildsPage(t, w), "<code>run &lt;b&gt;7</code>")
	gate.AwaitArrival()
	gate.Open()
	s.await(stream, nil)
	harness.Await(t, "it to leave the list", func() bool { return len(list("")) == 0 })
}

func buildsPage(t *testing.T, w *harness.Workspace) string {
	t.Helper()
	dashboard := w.Start("dashboard", "--json")
	defer dashboard.Terminate()
	harness.Await(t, "the dashboard's address", func() bool { return strings.HasSuffix(dashboard.Stdout(), "\n") })
	url := harness.DecodeLines[struct{ URL string }](t, harness.Result{Stdout: dashboard.Stdout()})[0].URL
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	harness.Check(t, err)
	jar, _ := cookiejar.New(nil) // it never fails
	var page []byte
	harness.Await(t, "the page to have the leader's word", func() bool {
		response, err := (&http.Client{Jar: jar}).Do(request)
		harness.Check(t, err)
		defer response.Body.Close()
		page, err = io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(page), `id="invocations"`)
	})
	return string(page)
}

func TestAnActionWithAPositivePriorityGivesWay(t *testing.T) {
	t.Parallel()
	c, gate := up(t, "--builders", "1", "--slots", "2", "--schedulers", "1", "--caches", "1"), harness.NewGate(t)
	ci, engineer := open(t, c), open(t, c)
	var streams []repb.Execution_ExecuteClient
	for range 2 {
		stream, err := ci.Execute(ci.ctx, &repb.ExecuteRequest{
			ActionDigest: ci.dice(gate.Command(), &repb.Action{}), ExecutionPolicy: &repb.ExecutionPolicy{Priority: 1},
		})
		harness.Check(t, err)
		streams = append(streams, stream)
	}
	harness.Await(t, "CI to fill the slots", func() bool { return len(gate.Waiting()) == 2 })
	first := gate.Waiting()
	engineer.run(engineer.dice("", &repb.Action{})) // of the same user, so no fair share helps it
	harness.Await(t, "the stopped action to run again", func() bool {
		now := gate.Waiting()
		return len(now) == 2 && !slices.Equal(now, first)
	})
	gate.ReleaseAll()
	for _, stream := range streams {
		ci.await(stream, nil)
	}
}
