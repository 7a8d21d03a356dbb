// Package download carries out a fetch: it asks each URL in turn, until one gives bytes with the right hash.
// It runs in the builder's own process, since no sandbox has a network.
package download

import (
	"cmp"
	"context"
	"crypto/sha512"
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

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/builder/shortage"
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
	checkDisk   func(dir string) error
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
		checkDisk:   shortage.CheckSpareDisk,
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
	noRoom  bool          // on this builder's disk
	pause   time.Duration // that the server asked for
}

func (r *refusal) Error() string { return r.reason }

func refusef(format string, args ...any) error { return &refusal{reason: fmt.Sprintf(format, args...)} }

var errTimeout = errors.New("the step's timeout passed")

// A Result is a fetch's output, as it was verified. What the disk holds later may differ.
type Result struct {
	From  string // the URL that gave it
	Files Files
}

// Files are those of an output, as outputs.Known takes them.
type Files = map[string]*outputs.Hasher

// Fetch asks the URLs. If none gives the file, the error is a *step.Failure with the answer of each.
// But if one lacked room on the disk, it is a plain error with that text, since another builder may have more.
func (c *Client) Fetch(ctx context.Context, request Request) (Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, request.Timeout, errTimeout)
	defer cancel()
	answers := slices.Repeat([]*refusal{{reason: "not asked", mayPass: true}}, len(request.URLs))
	for round := 0; round < rounds && pause(ctx, round, answers); round++ {
		for i, from := range request.URLs {
			if !answers[i].mayPass || ctx.Err() != nil {
				continue
			}
			if files, err := c.try(ctx, request, from); !errors.As(err, &answers[i]) {
				return Result{from, files}, err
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
		return Result{}, cause
	} else if slices.ContainsFunc(answers, func(r *refusal) bool { return r.noRoom }) {
		return Result{}, errors.New(failure.Message)
	}
	return Result{}, failure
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
func (c *Client) try(ctx context.Context, request Request, from string) (_ Files, err error) {
	file, err := os.Create(filepath.Join(request.Dir, "download"))
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	hashed, long := outputs.NewHasher(), sha512.New()
	to := io.MultiWriter(&sparingFile{file: file, checkDisk: c.checkDisk}, hashed)
	if request.Integrity.Hash == step.SHA512 {
		to = io.MultiWriter(to, long)
	}
	if err := c.get(ctx, request, from, to); err != nil {
		return nil, err
	}
	output, digest := filepath.Join(request.Dir, step.FetchOutput), hashed.Ref().Digest
	got := step.Integrity{Hash: request.Integrity.Hash, Sum: string(digest[:])}
	switch got.Hash {
	case step.GoModule:
		files, err := unpackModule(file.Name(), output, request)
		if err != nil {
			err = cmp.Or(checkUnchanged(file.Name(), hashed), err)
		}
		return files, err
	case step.SHA512:
		got.Sum = string(long.Sum(nil))
	}
	if got != request.Integrity {
		return nil, refusef("it gave %s", got)
	}
	return Files{"": hashed}, os.Rename(file.Name(), output)
}

// A sparingFile gives up before it has filled the disk, which would cost the builder its cache and its other steps.
type sparingFile struct {
	file      *os.File
	checkDisk func(dir string) error
	written   int64
}

func (f *sparingFile) Write(data []byte) (int, error) {
	const checkEvery = 1 << 20
	before := f.written
	if f.written += int64(len(data)); f.written/checkEvery > before/checkEvery {
		if err := f.checkDisk(filepath.Dir(f.file.Name())); errors.Is(err, shortage.ErrDiskFull) {
			reason := fmt.Sprintf("the builder's disk had no room for more than %d MiB of it", before>>20)
			return 0, cmp.Or[error](f.file.Truncate(0), &refusal{reason: reason, noRoom: true})
		} else if err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}

// checkUnchanged keeps a server from being blamed for the builder's disk.
func checkUnchanged(name string, arrived *outputs.Hasher) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	kept := outputs.NewHasher()
	if _, err := io.Copy(kept, file); err != nil || kept.Ref() == arrived.Ref() {
		return err
	}
	return errors.New("a download has changed on the builder's disk")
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
