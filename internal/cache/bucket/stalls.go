package bucket

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// errStalled is an answer that breaks off, so it is asked for again, and proves no loss.
var errStalled = fmt.Errorf("the bucket's answer has stalled: %w", io.ErrUnexpectedEOF)

// An impatientTransport ends a read of which no byte has come for a while. A write may rightly be silent for long.
type impatientTransport struct {
	http.RoundTripper
	patience time.Duration
}

func (t impatientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		return t.RoundTripper.RoundTrip(request)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	alarm := time.AfterFunc(t.patience, func() { cancel(errStalled) })
	defer alarm.Stop()
	response, err := t.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = impatientBody{response.Body, t.patience, alarm, cancel}
	return response, nil
}

type impatientBody struct {
	io.ReadCloser
	patience time.Duration
	alarm    *time.Timer
	cancel   context.CancelCauseFunc
}

func (b impatientBody) Read(buffer []byte) (int, error) {
	b.alarm.Reset(b.patience)
	defer b.alarm.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b impatientBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
