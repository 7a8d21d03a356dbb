package bucket

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/rpc"
)

func newTransport() (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true) // its settings for TLS do not bind an http URL
	if err != nil {
		return nil, err
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, transport.TLSHandshakeTimeout)
		defer cancel()
		conn, err := rpc.DialContext(ctx, network, address) // which passes over a silent name server
		if err == nil {
			rpc.LimitUnsent(conn) // or else megabytes would leave with no sign of progress
		}
		return conn, err
	}
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = 2*maxWindow, 2*maxWindow
	return transport, nil
}

// A strictTransport fails the answers that the library would take for "missing" or "empty" though no bucket said so:
// it makes NoSuchKey of any 404, and an empty listing of any XML or HTML.
type strictTransport struct{ http.RoundTripper }

func (t strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	var element string
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		element = "<Error"
	case response.StatusCode == http.StatusOK && request.URL.Query().Has("list-type"):
		element = "<ListBucket"
	default:
		return response, nil
	}
	body := bufio.NewReader(response.Body)
	if start, _ := body.Peek(body.Size()); !bytes.Contains(start, []byte(element)) {
		_ = response.Body.Close()
		return nil, fmt.Errorf("an answer with the status %d is not that of an S3 bucket", response.StatusCode)
	}
	response.Body = readCloser{body, response.Body}
	return response, nil
}

type readCloser struct {
	io.Reader
	io.Closer
}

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
