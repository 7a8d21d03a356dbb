package download

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/dirhash"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
)

const right = "the right bytes"

// A site answers by the last segment of the path, and notes each request with its credential.
type site struct {
	*httptest.Server
	mu    sync.Mutex
	asked []string
	body  []byte
}

func newSite(t *testing.T) *site {
	s := &site{body: []byte(right)}
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		s.asked = append(s.asked, strings.TrimSpace(r.URL.Path+" "+r.Header.Get("Authorization")))
		isFirst := len(s.asked) == 1
		s.mu.Unlock()
		switch name := filepath.Base(r.URL.Path); {
		case name == "absent":
			http.NotFound(w, r)
		case name == "moved":
			http.Redirect(w, r, r.FormValue("to"), http.StatusFound)
		case name == "busy" && isFirst:
			w.WriteHeader(http.StatusServiceUnavailable)
		case name == "cut" && isFirst:
			w.Header().Set("Content-Length", "1000")
		case name == "stalls":
			<-r.Context().Done()
		case name == "endless":
			for _, err := w.Write(s.body); err == nil; {
				_, err = w.Write(s.body)
			}
		case name == "wrong":
			fmt.Fprint(w, "other bytes")
		default:
			_, _ = w.Write(s.body)
		}
	}))
	t.Cleanup(s.Close)
	return s
}

func (s *site) prefix(t *testing.T, path string) mirror.Prefix {
	prefix, err := mirror.ParsePrefix(s.URL + path)
	if err != nil {
		t.Fatal(err)
	}
	return prefix
}

func (s *site) request(t *testing.T, paths ...string) Request {
	sum := sha256.Sum256([]byte(right))
	fetch := &step.Fetch{Integrity: step.Integrity{Hash: step.SHA256, Sum: string(sum[:])}}
	for _, path := range paths {
		fetch.URLs = append(fetch.URLs, s.URL+path)
	}
	return Request{fetch, []mirror.Prefix{s.prefix(t, "/ok")}, time.Hour, 1 << 16, t.TempDir()}
}

func (s *site) expectAsked(t *testing.T, want ...string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.asked, want) {
		t.Errorf("the server was asked for %q, want %q", s.asked, want)
	}
}

func expectFile(t *testing.T, c *Client, request Request, path, want string) {
	t.Helper()
	if _, err := c.Fetch(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(request.Dir, path)); string(got) != want {
		t.Errorf("got %q, %v", got, err)
	}
}

func expectFailure(t *testing.T, request Request, name step.FailureName, phrases ...string) {
	t.Helper()
	_, err := NewClient(nil).Fetch(t.Context(), request)
	failure, ok := errors.AsType[*step.Failure](err)
	if !ok || failure.Name != name {
		t.Fatalf("got %v, want %s", err, name)
	}
	for _, phrase := range phrases {
		if !strings.Contains(failure.Message, phrase) {
			t.Errorf("the message lacks %q:\n%s", phrase, failure.Message)
		}
	}
	if _, err := os.Lstat(filepath.Join(request.Dir, step.FetchOutput)); err == nil {
		t.Error("it has left an output")
	}
}

func TestOnlyWhatMayPassIsAskedAgain(t *testing.T) {
	for _, flaky := range []string{"/ok/busy", "/ok/cut"} {
		s := newSite(t)
		expectFile(t, NewClient(nil), s.request(t, flaky, "/ok/absent", "/ok/wrong", "/secret"), "out", right)
		s.expectAsked(t, flaky, "/ok/absent", "/ok/wrong", flaky)
	}
}

func TestAFailureHasEachAnswer(t *testing.T) {
	s, other := newSite(t), newSite(t)
	request := s.request(t, "/ok/absent", "/ok/wrong", "/ok/endless", "/ok/%2e%2e/secret",
		"/ok/moved?to=/secret", "/ok/moved?to="+other.URL)
	expectFailure(t, request, step.FetchFailed,
		"/ok/absent: 404", fmt.Sprintf("/ok/wrong: it gave sha256:%x", sha256.Sum256([]byte("other bytes"))),
		"/ok/endless: it is larger", "%2e/secret: not allowed", "redirected to "+other.URL+": not allowed", "fetch-from")
	s.expectAsked(t, "/ok/absent", "/ok/wrong", "/ok/endless", "/ok/moved", "/ok/moved")
	other.expectAsked(t)
}

func TestAServerThatStallsCostsOnlyItsShare(t *testing.T) {
	s := newSite(t)
	request := s.request(t, "/ok/stalls")
	request.Timeout = 50 * time.Millisecond
	expectFailure(t, request, step.Timeout, "/ok/stalls")

	request = s.request(t, slices.Insert(slices.Repeat([]string{"/ok/file"}, 15), 0, "/ok/stalls")...)
	request.Timeout = 29 * time.Second // less than maxSilence
	expectFile(t, NewClient(nil), request, "out", right)
}

func TestACredentialNeverLeavesItsPrefix(t *testing.T) {
	s := newSite(t)
	c := NewClient([]Credential{{s.prefix(t, "/ok/a"), "wide"}, {s.prefix(t, "/ok/a/b"), "narrow"}})
	expectFile(t, c, s.request(t, "/ok/a/b/moved?to=/ok/a/moved?to=/ok/file"), "out", right)
	s.expectAsked(t, "/ok/a/b/moved narrow", "/ok/a/moved wide", "/ok/file")
}

func TestAModuleIsUnpackedOnlyIfItIsSound(t *testing.T) {
	s := newSite(t)
	publish := func(files map[string]string) Request {
		var archive bytes.Buffer
		var names []string
		writer := zip.NewWriter(&archive)
		for name, text := range files {
			file, _ := writer.Create(name)
			_, _ = io.WriteString(file, text)
			names = append(names, name)
		}
		sum, err := dirhash.Hash1(names, func(name string) (io.ReadCloser, error) {
			return io.NopCloser(strings.NewReader(files[name])), nil
		})
		request := s.request(t, "/ok/module.zip")
		integrity, badSum := step.ParseIntegrity(sum)
		if err := errors.Join(err, badSum, writer.Close()); err != nil {
			t.Fatal(err)
		}
		s.body, request.Integrity = archive.Bytes(), integrity
		return request
	}
	const top = "example.test/m/v2@v2.0.1/"
	sound := publish(map[string]string{top + "go.mod": "module example.test/m/v2", top + "a/b.go": "package a"})
	expectFile(t, NewClient(nil), sound, "out/a/b.go", "package a")

	changed := publish(map[string]string{top + "a/b.go": "package b"})
	sound.Dir = t.TempDir()
	expectFailure(t, sound, step.FetchFailed, "it gave "+changed.Integrity.String())
	expectFailure(t, publish(map[string]string{top + "../../escapes": ""}), step.FetchFailed, "no sound archive")
	expectFailure(t, publish(map[string]string{top + "bomb": strings.Repeat("0", 1<<20)}), step.FetchFailed, "are larger")
}

func TestAGoModFileIsCheckedByItsLineOfGoSum(t *testing.T) {
	s := newSite(t)
	request := s.request(t, "/ok/any-name")
	text := "module example.test/m\n"
	sum, err := dirhash.Hash1([]string{"go.mod"}, func(string) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(text)), nil
	})
	integrity, badSum := step.ParseIntegrity(sum)
	if err := errors.Join(err, badSum); err != nil {
		t.Fatal(err)
	}
	s.body, request.Integrity = []byte(text), integrity
	expectFile(t, NewClient(nil), request, "out/go.mod", text)
	s.body, request.Dir = []byte("module example.test/other\n"), t.TempDir()
	expectFailure(t, request, step.FetchFailed, "as a go.mod it is h1:")
}
