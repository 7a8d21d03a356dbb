package e2e_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/test/harness"
)

// A fileServer gives each file its own name as its bytes. Below /held it waits until it is opened, and below any
// /absent it has nothing.
type fileServer struct {
	*httptest.Server
	opened         chan struct{}
	asked, waiting atomic.Int32
}

func newFileServer(t *testing.T) *fileServer {
	s := &fileServer{opened: make(chan struct{})}
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.asked.Add(1); strings.HasPrefix(r.URL.Path, "/held/") {
			s.waiting.Add(1)
			defer s.waiting.Add(-1)
			select {
			case <-s.opened:
			case <-r.Context().Done():
			}
		}
		if strings.Contains(r.URL.Path, "/absent/") {
			http.NotFound(w, r)
		} else {
			fmt.Fprint(w, path.Base(r.URL.Path))
		}
	}))
	t.Cleanup(func() { s.CloseClientConnections(); s.Close() })
	return s
}

func (s *fileServer) fetch(file string) harness.Step {
	integrity := fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(path.Base(file))))
	return harness.Step{Fetch: &harness.Fetch{URLs: []string{s.URL + file}, Integrity: integrity}}
}

func TestAFetchNeedsAnAllowedURLAndIsThenAHit(t *testing.T) {
	t.Parallel()
	s, c := newFileServer(t), harness.Up(t, small()...)
	w := c.Workspace(t)
	project := w.WriteRecipe("build.json", harness.Only(s.fetch("/a/file")))
	failure := w.BuildFails("fetch_failed", project).Failure
	if !strings.Contains(failure.Message, "/a/file: not allowed") {
		t.Errorf("got %+v", failure)
	}
	w.Quarry("cluster", "fetch-from", "a/b").Expect(t, 2, "prefix 1 of 1")
	w.Quarry("cluster", "fetch-from", s.URL+"/a").Expect(t, 0)
	c.Process().Terminate()
	c.Resume(t)
	first := w.Build(project)
	if got := w.Cat(first.Outputs["out"]); got != "file" {
		t.Errorf("got %q", got)
	}
	elsewhere := s.fetch("/b/file")
	elsewhere.Timeout = "5m"
	second := w.Build(w.WriteRecipe("build.json", harness.Only(elsewhere)))
	was, now := w.Steps(first.ID)[0], w.Steps(second.ID)[0]
	if now.ID != was.ID || now.How != "cached" || s.asked.Load() != 1 {
		t.Errorf("after %d requests, got %+v and %+v", s.asked.Load(), was, now)
	}
}

func TestAFetchFailsOnlyThoseWhoGaveItsURLs(t *testing.T) {
	t.Parallel()
	s := newFileServer(t)
	w := harness.Up(t, append(small(), "--fetch-from", s.URL)...).Workspace(t)
	bad := w.Detach(w.WriteRecipe("bad.json", harness.Only(s.fetch("/held/absent/file"))))
	harness.Await(t, "the first request", func() bool { return s.waiting.Load() == 1 })
	good := w.Detach(w.WriteRecipe("good.json", harness.Only(s.fetch("/file"))))
	harness.Await(t, "the second build to wait for it", func() bool {
		return strings.Contains(w.Quarry("why", good).Stdout, "builder-")
	})
	close(s.opened)
	w.WaitFails("fetch_failed", bad)
	if got := w.Cat(w.Wait(good).Outputs["out"]); got != "file" {
		t.Errorf("got %q", got)
	}
}

func TestAFetchDoesNotWaitForAnothersStalledServer(t *testing.T) {
	t.Parallel()
	s := newFileServer(t)
	w := harness.Up(t, small("--slots=2", "--fetch-from", s.URL)...).Workspace(t)
	stalled := w.Detach(w.WriteRecipe("stalled.json", harness.Only(s.fetch("/held/file"))))
	harness.Await(t, "the first request", func() bool { return s.waiting.Load() == 1 })
	w.Build(w.WriteRecipe("good.json", harness.Only(s.fetch("/file"))))
	w.Wait(stalled) // which would have failed first
}

func TestOneBuildTriesTheURLsOfEachFetch(t *testing.T) {
	t.Parallel()
	s := newFileServer(t)
	w := harness.Up(t, small("--fetch-from", s.URL)...).Workspace(t)
	const names = "abc"
	for good := range names { // whichever the build comes to first
		r := recipe{Steps: harness.Steps{}, Outputs: map[string]string{}}
		for i, name := range strings.Split(names, "") {
			file := fmt.Sprint("/absent/", name, "/", good)
			if i == good {
				file = fmt.Sprint("/", good)
			}
			r.Steps[name], r.Outputs[name] = s.fetch(file), "after "+name+"^out"
			r.Steps["after "+name] = harness.Step{
				Inputs: map[string]any{"in": name + "^out"}, Run: []string{"cp", "in", name}, Outputs: map[string]string{"out": name},
			}
		}
		id := w.Detach(w.WriteRecipe("build.json", r), "--keep-going")
		told := w.Quarry("wait", id).Stderr
		how := map[string]string{}
		for _, line := range w.Steps(id) {
			how[line.Name] = line.How
		}
		for i, name := range strings.Split(names, "") {
			// A dead URL does not matter once another has given the file.
			hasFailed := i != good && how[name] == "failed" && strings.Contains(told, "/absent/"+name+"/")
			if how["after "+name] != "ran" && !hasFailed {
				t.Errorf("with a good URL in %c, %s neither had the file nor failed for its own URL: %v\n%s", names[good], name, how, told)
			}
		}
	}
}

func TestFetchesTakeTurnsAtTheirServer(t *testing.T) {
	t.Parallel()
	const files, most = 3 * dispatcher.MaxFetchesPerServer, dispatcher.MaxFetchesPerServer
	s := newFileServer(t)
	w := harness.Up(t, append(small(), "--cells=1", fmt.Sprint("--slots=", files), "--fetch-from", s.URL)...).Workspace(t)
	r := recipe{Steps: harness.Steps{}, Outputs: names{}}
	for i := range files {
		r.Steps[fmt.Sprint(i)], r.Outputs[fmt.Sprint(i)] = s.fetch(fmt.Sprint("/held/", i)), fmt.Sprint(i, "^out")
	}
	id := w.Detach(w.WriteRecipe("build.json", r), "--priority", "batch")
	harness.Await(t, "the rest to wait", func() bool {
		return s.waiting.Load() >= most && strings.Contains(w.Quarry("why", id).Stdout, "other fetches")
	})
	w.Build(w.WriteRecipe("normal.json", harness.Only(s.fetch("/another")))) // which need not wait for batch
	if waiting := s.waiting.Load(); waiting > most {
		t.Errorf("%d requests at once", waiting)
	}
	close(s.opened)
	if outputs := w.Wait(id).Outputs; len(outputs) != files {
		t.Errorf("got %d files", len(outputs))
	}
}

func TestBadFetchesAreRefusedWhenTheyAreSealed(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	const sum = `"integrity": "sha256-47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="`
	for fields, want := range map[string]string{
		`"fetch": {"urls": ["https://a.test/"], "integrity": "sha1-AAAA"}`:     "sha512-BASE64",
		`"fetch": {"urls": [], ` + sum + `}`:                                   "at least one",
		`"fetch": {"urls": ["file:///a"], ` + sum + `}`:                        "https://",
		`"fetch": {"urls": ["https://me:pw@a.test/"], ` + sum + `}`:            "password",
		`"fetch": {"urls": ["https://a.test/"], ` + sum + `}, "run": ["true"]`: "no other field",
	} {
		project := w.Write("build.json", `{"steps": {"f": {`+fields+`}}, "outputs": {"f": "f^out"}}`)
		w.Quarry("build", project).Expect(t, 2, want)
	}
}
