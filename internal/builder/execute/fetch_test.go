package execute

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/dirhash"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// fetchOf serves a body in two halves. With rot, the first changes on the builder's disk before the second is sent.
func (r *rig) fetchOf(body []byte, integrity string, rot bool) (*Attempt, error) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, asked *http.Request) {
		half := len(body) / 2
		_, _ = w.Write(body[:half])
		w.(http.Flusher).Flush()
		for rot && asked.Context().Err() == nil {
			names, _ := filepath.Glob(r.config.Dir + "/fetch*/download")
			if kept, _ := os.ReadFile(strings.Join(names, "")); len(kept) == half {
				kept[half-1] ^= 1
				if err := os.WriteFile(names[0], kept, 0o600); err != nil {
					r.Error(err)
				}
				break
			}
			time.Sleep(time.Millisecond)
		}
		_, _ = w.Write(body[half:])
	}))
	defer server.Close()
	parsed, err := step.ParseIntegrity(integrity)
	if err != nil {
		r.Fatal(err)
	}
	task := r.taskOf(step.Command{
		Outputs: []step.Output{{Name: step.FetchOutput, Path: step.FetchOutput}},
		Traits:  step.Traits{Fetch: &step.Fetch{Integrity: parsed, URLs: []string{server.URL + "/file"}}},
	}, nil)
	task.FetchFrom = []string{server.URL + "/"}
	attempt, err := r.Run(r.Context(), task, Hooks{})
	attempt.Release()
	return attempt, err
}

func TestAFetchGivesTheBytesThatItVerifiedOrIsAFault(t *testing.T) {
	const top = "example.test/m@v1.0.0/"
	text := strings.Repeat("return check(password);\n", 1000)
	h1 := func(names ...string) string {
		sum, _ := dirhash.Hash1(names, func(name string) (io.ReadCloser, error) {
			if strings.HasSuffix(name, "/") {
				return http.NoBody, nil
			}
			return io.NopCloser(strings.NewReader(text)), nil
		})
		return sum
	}
	var archive bytes.Buffer
	members, writer := []string{top + "a/", top + "a/b/c.go", top + "a/d.go", top + "empty/"}, zip.NewWriter(&archive)
	for _, name := range members {
		file, _ := writer.CreateHeader(&zip.FileHeader{Name: name})
		_, _ = io.WriteString(file, text) // which a directory refuses
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	r, long := newRig(t, 1<<30), sha512.Sum512([]byte(text))
	file := content.File(content.RefOf([]byte(text)), false)
	for _, c := range []struct {
		integrity string
		body      []byte
		want      content.Node
	}{
		{fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(text))), []byte(text), file},
		{"sha512-" + base64.StdEncoding.EncodeToString(long[:]), []byte(text), file},
		{h1("go.mod"), []byte(text), r.expected(files{"go.mod": text})},
		{h1(members...), archive.Bytes(), r.expected(files{"a/b/c.go": text, "a/d.go": text})},
	} {
		for _, rot := range []bool{true, false} {
			attempt, err := r.fetchOf(c.body, c.integrity, rot)
			if _, isOwn := errors.AsType[*step.Failure](err); isOwn || err != nil && !rot {
				t.Errorf("%s, with rot %v: %v", c.integrity, rot, err)
			} else if err == nil && attempt.Outputs[0].Node != c.want {
				t.Errorf("%s, with rot %v: got %v, want %v", c.integrity, rot, attempt.Outputs[0].Node, c.want)
			}
		}
	}
}
