package bucket

import (
	"io"
	"net"
	"net/http"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// boundUnsent keeps the kernel from taking megabytes of a request at once, which would then leave with no sign of progress.
func boundUnsent(conn net.Conn) {
	const maxUnsent = 128 << 10
	if socket, ok := conn.(*net.TCPConn); ok {
		if raw, err := socket.SyscallConn(); err == nil { // a connection works without it
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
		}
	}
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
