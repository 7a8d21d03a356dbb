package bucket

import (
	"io"
	"net/http"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// A watchedTransport counts the bytes of a request and of its answer as progress, and so the blanks that a bucket
// sends during a long copy.
type watchedTransport struct{ http.RoundTripper }

type watchedBody struct {
	io.ReadCloser
	progress *storage.Progress
}

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	progress := storage.ProgressOf(request.Context())
	if request.Body != nil && request.Body != http.NoBody {
		watched := *request
		watched.Body, request = watchedBody{request.Body, progress}, &watched
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = watchedBody{response.Body, progress}
	}
	return response, err
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	n, err := b.ReadCloser.Read(buffer)
	if n > 0 {
		b.progress.NoteBytes()
	}
	return n, err
}
