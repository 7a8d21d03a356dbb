// Package download carries out a fetch: it asks each URL in turn, until one gives bytes with the right hash.
// It runs in the builder's own process, since no sandbox has a network.
package download

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
)

const (
	// A URL whose answer may pass is asked in this many rounds, with a pause before each that doubles.
	rounds     = 4
	firstPause = 500 * time.Millisecond
	maxPause   = 30 * time.Second // whatever a server asks for
	// maxSilence is how long a server may send nothing.
	maxSilence = 30 * time.Second
)

// A Client carries out any number of fetches at once.
type Client struct {
	transport   *http.Transport
	credentials []Credential
}

// NewClient returns a Client that heeds the usual variables for a proxy.
func NewClient(credentials []Credential) *Client {
	narrowestFirst := func(a, b Credential) int { return cmp.Compare(b.Prefix.Depth(), a.Prefix.Depth()) }
	return &Client{
		transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute,
			DisableCompression: true, // the hash is of the bytes as the server has them
		},
		credentials: slices.SortedFunc(slices.Values(credentials), narrowestFirst),
	}
}

// Close ends the connections that are not in use.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// A Request is a fetch with its bounds.
type Request struct {
	*step.Fetch
	Allowed  []mirror.Prefix
	Timeout  time.Duration
	MaxBytes int64  // of a download, and of a module's files
	Dir      string // is empty, and gets step.FetchOutput
}

// A refusal says why a URL did not give the file. Any other error is the builder's own.
type refusal struct {
	reason  string
	mayPass bool
	pause   time.Duration // that the server asked for
}

func (r *refusal) Error() string { return r.reason }

func refusef(format string, args ...any) error { return &refusal{reason: fmt.Sprintf(format, args...)} }

var errTimeout = errors.New("the step's timeout passed")

// Fetch returns the URL that gave the file. If none did, the error is a *step.Failure with the answer of each.
func (c *Client) Fetch(ctx context.Context, request Request) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, request.Timeout, errTimeout)
	defer cancel()
	answers := slices.Repeat([]*refusal{{reason: "not asked", mayPass: true}}, len(request.URLs))
	for round := 0; round < rounds && pause(ctx, round, answers); round++ {
		for i, from := range request.URLs {
			if !answers[i].mayPass || ctx.Err() != nil {
				continue
			}
			if err := c.try(ctx, request, from); !errors.As(err, &answers[i]) {
				return from, err
			}
		}
	}
	var reasons []string
	for _, answer := range answers {
		reasons = append(reasons, answer.reason)
	}
	failure := request.Failure(reasons)
	if cause := context.Cause(ctx); errors.Is(cause, errTimeout) {
		failure.Name, failure.Message = step.Timeout, fmt.Sprintf("within %v, %s", request.Timeout, failure.Message)
	} else if cause != nil {
		return "", cause
	}
	return "", failure
}

// pause waits before a round, and reports whether that is worth making.
func pause(ctx context.Context, round int, answers []*refusal) bool {
	if round == 0 {
		return true
	} else if !slices.ContainsFunc(answers, func(r *refusal) bool { return r.mayPass }) {
		return false
	}
	wait := firstPause << (round - 1)
	for _, answer := range answers {
		wait = max(wait, min(answer.pause, maxPause))
	}
	if deadline, _ := ctx.Deadline(); time.Until(deadline) <= wait {
		return false
	}
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}

// try asks one URL once.
func (c *Client) try(ctx context.Context, request Request, from string) (err error) {
	file, err := os.Create(filepath.Join(request.Dir, "download"))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	hash := newHash(request.Integrity.Hash)
	if err := c.get(ctx, request, from, io.MultiWriter(file, hash)); err != nil {
		return err
	}
	output := filepath.Join(request.Dir, step.FetchOutput)
	if request.Integrity.Hash == step.GoModule {
		return unpackModule(file.Name(), output, request)
	}
	if got := (step.Integrity{Hash: request.Integrity.Hash, Sum: string(hash.Sum(nil))}); got != request.Integrity {
		return refusef("it gave %s", got)
	}
	return os.Rename(file.Name(), output)
}

func (c *Client) get(ctx context.Context, request Request, from string, to io.Writer) error {
	// A server that hangs must leave the other URLs their share of a short timeout.
	silence := min(maxSilence, request.Timeout/time.Duration(len(request.URLs))+time.Millisecond)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	silent := time.AfterFunc(silence, func() {
		giveUp(fmt.Errorf("it sent nothing for %v", silence.Round(time.Second/10)))
	})
	defer silent.Stop()

	asked, err := http.NewRequestWithContext(ctx, http.MethodGet, from, nil)
	if err != nil {
		return refusef("%v", err)
	}
	asked.Header.Set("User-Agent", "quarry/"+version.Release)
	guard := &guard{next: c.transport, allowed: request.Allowed, credentials: c.credentials}
	response, err := (&http.Client{Transport: guard}).Do(asked)
	if err != nil {
		return describe(ctx, guard, err)
	}
	defer response.Body.Close()
	tooLarge := refusef("it is larger than the %d bytes of the builder's step_disk_bytes", request.MaxBytes)
	if code := response.StatusCode; code != http.StatusOK {
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16) // without one, the usual pause serves
		return &refusal{
			reason: fmt.Sprintf("%s%d %s", guard.redirection(), code, http.StatusText(code)),
			mayPass: code >= http.StatusInternalServerError ||
				code == http.StatusTooManyRequests || code == http.StatusRequestTimeout,
			pause: time.Duration(seconds) * time.Second,
		}
	} else if response.ContentLength > request.MaxBytes {
		return tooLarge
	}
	body := &watchedBody{Reader: io.LimitReader(response.Body, request.MaxBytes+1)}
	body.heard = func() { silent.Reset(silence) }
	switch copied, err := io.Copy(to, body); {
	case body.err != nil:
		return describe(ctx, guard, body.err)
	case copied > request.MaxBytes:
		return tooLarge
	default:
		return err
	}
}

// describe turns an error of the network into a refusal. The client's own errors repeat the URL to which a
// redirect led, so they are left out.
func describe(ctx context.Context, guard *guard, err error) error {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	reason, _, _ := strings.Cut(cmp.Or(context.Cause(ctx), err).Error(), ` "`)
	lookup, _ := errors.AsType[*net.DNSError](err)
	isFinal := errors.Is(err, errNotAllowed) || lookup != nil && lookup.IsNotFound
	return &refusal{reason: guard.redirection() + reason, mayPass: !isFinal}
}

// A watchedBody tells the server's errors from the disk's.
type watchedBody struct {
	io.Reader
	heard func()
	err   error
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	n, err := b.Reader.Read(buffer)
	if b.heard(); !errors.Is(err, io.EOF) {
		b.err = err
	}
	return n, err
}
