package bucket

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

func setKeys(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "any")
}

// unproven returns a store that has made no request.
func unproven(t *testing.T, url string, via http.RoundTripper) *Store {
	t.Helper()
	setKeys(t)
	s, err := connect(t.Context(), cluster.Bucket{URL: url}, "authority", via)
	check(t, err)
	s.Hear(now)
	return s
}

// A fault sees each request first, and reports whether it has answered.
type fault func(http.ResponseWriter, *http.Request) bool

// A fake is a bucket in memory. As a transport, it opens no socket.
type fake struct {
	hosted bool // the whole path is a key
	fault  fault

	mu      sync.Mutex
	objects map[string][]byte
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (f *fake) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

func (f *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fault != nil && f.fault(w, r) {
		return
	}
	key, query := r.URL.Path[1:], r.URL.Query()
	if !f.hosted {
		_, key, _ = strings.Cut(key, "/")
	}
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
	}
	switch data, found := f.objects[key]; {
	case key == "" && query.Has("list-type"):
		f.list(w, query.Get("prefix"), query.Get("delimiter") != "", query.Get("continuation-token"))
	case key == "" && query.Has("delete"):
		var request struct {
			Keys []string `xml:"Object>Key"`
		}
		_ = xml.Unmarshal(body, &request)
		for _, key := range request.Keys {
			delete(f.objects, key)
		}
		_, _ = io.WriteString(w, "<DeleteResult/>")
	case query.Has("versioning"):
		refuse(w, http.StatusForbidden, "AccessDenied")
	case r.Method == http.MethodPut:
		remember(&f.objects, key, body)
		w.Header().Set("ETag", `"1"`)
	case !found:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("X-Amz-Meta-"+formatField, formatVersion)
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
	}
}

func (f *fake) list(w io.Writer, prefix string, folders bool, after string) {
	_, _ = io.WriteString(w, "<ListBucketResult>")
	named, listed := map[string]bool{}, 0
	for _, key := range slices.Sorted(maps.Keys(f.objects)) {
		if key <= after {
			continue
		}
		rest, below := strings.CutPrefix(key, prefix)
		if folder, _, deep := strings.Cut(rest, "/"); below && deep && folders {
			if !named[folder] {
				_, _ = fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", prefix+folder)
			}
			named[folder] = true
		} else if below {
			_, _ = fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
			if listed++; listed == pageKeys {
				_, _ = fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", key)
				break
			}
		}
	}
	_, _ = io.WriteString(w, "</ListBucketResult>")
}

// answering gives those requests whose method and URL hold a text an answer of its own.
func answering(text string, status int, body string) fault {
	return func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.Contains(r.Method+" "+r.URL.RequestURI(), text) {
			return false
		}
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
		return true
	}
}

func (f fault) once() fault {
	done := false
	return func(w http.ResponseWriter, r *http.Request) bool {
		if done {
			return false
		}
		done = f(w, r)
		return done
	}
}

func errorOf(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
