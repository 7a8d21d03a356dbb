package bucket

import (
	"io"
	"net/http"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// A watchedTransport counts the bytes of a request and of its answer as progress, and so the blanks that a bucket
// sends during a long copy. A request that is repeated for refusals gets no further, however many bytes it moves.
type watchedTransport struct {
	http.RoundTripper
	store *Store
}

type watchedBody struct {
	io.ReadCloser
	throttle *throttle
	progress *storage.Progress
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	throttle, progress := t.store.writing, storage.ProgressOf(request.Context())
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		throttle = t.store.reading
	}
	if request.Body != nil && request.Body != http.NoBody {
		watched := *request
		watched.Body, request = watchedBody{request.Body, throttle, progress}, &watched
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = watchedBody{response.Body, throttle, progress}
	}
	return response, err
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	n, err := b.ReadCloser.Read(buffer)
	if n > 0 && !b.throttle.refusesAll() {
		b.progress.Note()
	}
	return n, err
}
