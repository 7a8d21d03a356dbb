// Package gocacheprog speaks Go's GOCACHEPROG protocol, over caches on the local disk and the cluster's.
//
// Only a result whose key covers all its inputs is shared, and only if no source changed meanwhile. The others stay in
// Go's own cache, where they last as they would without this program, and "go clean" reaches them.
//
// The local caches have an action only if this machine ran it. Of others' results they keep only the bytes, so none is
// used after its writer is revoked, or shared again under another name. The cluster's trouble costs only hits.
package gocacheprog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/rogpeppe/go-internal/cache"
	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// parallelShares bounds the uploads under way. Past it, Go waits.
const parallelShares = 64

// ErrProtocol reports input that is not from the go command.
var ErrProtocol = errors.New("the input is not a request of GOCACHEPROG")

// ErrKeptBack is a warning that comes when Go has ended.
var ErrKeptBack = errors.New("what Go has compiled is not shared")

type request struct {
	ID                 int64
	Command            string
	ActionID, OutputID []byte
	BodySize           int64
	body               []byte
}

type response struct {
	ID            int64
	Err           string    `json:",omitzero"`
	KnownCommands []string  `json:",omitzero"`
	Miss          bool      `json:",omitzero"`
	OutputID      []byte    `json:",omitzero"`
	Size          int64     `json:",omitzero"`
	Time          time.Time `json:",omitzero"` // "go clean -testcache" voids what is older
	DiskPath      string    `json:",omitzero"`
}

type session struct {
	local   *cache.Cache    // of what may be shared
	native  *cache.Cache    // Go's own
	shared  *client.GoCache // nil without a cluster
	tools   toolchain
	sources *watch
	sharing errgroup.Group
	giveUp  func(error) // ends the context of all calls to the cluster

	mu       sync.Mutex
	compiled []compilation // what is shared at the end, if no source has changed
	asked    sync.Map      // when Go first asked for each action, which is before it starts a compiler for that
}

type compilation struct {
	action cache.ActionID
	output cache.OutputID
	asked  time.Time // zero if Go did not ask, as with -a
}

// Dirs are the absolute paths of the local caches.
type Dirs struct {
	Copies string // of what may be shared
	Native string // GOCACHE
}

// Serve answers requests until in ends, and then waits for its uploads.
// It calls warn once, if it goes on without the cluster or keeps results back.
// With a nil farm it has only the local caches.
func Serve(ctx context.Context, farm *client.Client, dirs Dirs, in io.Reader, out io.Writer, warn func(error)) error {
	local, err := open(dirs.Copies)
	if err != nil {
		return err
	}
	native, err := open(dirs.Native)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	s := &session{local: local, native: native, sources: beginWatch()}
	s.giveUp = func(err error) { once.Do(func() { warn(err); cancel() }) }
	if s.tools, err = readToolchain(); err != nil {
		s.giveUp(err)
	} else if farm != nil {
		s.shared = farm.GoCache(ctx)
	}
	s.sharing.SetLimit(parallelShares)
	plain := isPlainCommand()
	err = s.converse(ctx, json.NewDecoder(in), json.NewEncoder(out))
	if len(s.compiled) > 0 && plain && s.tools.isInstalled() {
		first := slices.MinFunc(s.compiled, func(a, b compilation) int { return a.asked.Compare(b.asked) })
		if doubt := s.sources.check(first.asked); doubt != nil {
			s.compiled = nil
			defer s.giveUp(fmt.Errorf("%w: %w", ErrKeptBack, doubt))
		}
		for _, each := range s.compiled {
			s.publish(ctx, each)
		}
	}
	return cmp.Or(err, s.sharing.Wait(), local.Trim(), native.Trim())
}

func open(dir string) (*cache.Cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return cache.Open(dir)
}

// converse offers no "close", so Go ends the input and waits for the output to end.
func (s *session) converse(ctx context.Context, in *json.Decoder, out *json.Encoder) error {
	var answering sync.WaitGroup
	defer answering.Wait()
	var sending sync.Mutex
	send := func(answer response) {
		sending.Lock()
		defer sending.Unlock()
		_ = out.Encode(answer) // if Go has gone, the input ends too
	}
	send(response{KnownCommands: []string{"get", "put"}})
	for in.More() {
		var r request
		err := in.Decode(&r)
		if err == nil && r.BodySize > 0 {
			err = in.Decode(&r.body)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrProtocol, err)
		}
		answering.Go(func() {
			answer, err := s.answer(ctx, r)
			if answer.ID = r.ID; err != nil {
				answer.Err = err.Error()
			}
			send(answer)
		})
	}
	return nil
}

func (s *session) answer(ctx context.Context, r request) (response, error) {
	if len(r.ActionID) != cache.HashSize || r.Command != "get" && r.Command != "put" {
		return response{}, ErrProtocol
	}
	action := cache.ActionID(r.ActionID)
	if r.Command == "put" {
		return s.put(ctx, action, r)
	}
	s.asked.LoadOrStore(action, settledTime())
	if result, err := intact(s.local, s.tools.key(action)); err == nil {
		s.share(ctx, action, result) // a hit too, since the gateway may have forgotten it
		return result.response(), nil
	}
	if result, err := intact(s.native, action); err == nil {
		return result.response(), nil // not shared, since nothing says how it was made
	}
	answer, err := s.fetch(ctx, action)
	if _, gone := errors.AsType[*content.MissingError](err); err != nil && !gone {
		s.giveUp(err)
	}
	answer.Miss = answer.DiskPath == ""
	return answer, nil
}

func (s *session) put(ctx context.Context, action cache.ActionID, r request) (response, error) {
	if sum := content.Sum(r.body); !bytes.Equal(sum[:], r.OutputID) {
		return response{}, errors.New("the OutputID is not the body's SHA-256")
	}
	result, err := store(s.native, action, r.body)
	if err != nil {
		return response{}, err
	}
	if s.mayShare() && s.shareable(action, r.body) {
		s.sources.noteCompiled()
		asked, _ := s.asked.LoadOrStore(action, time.Time{})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.compiled = append(s.compiled, compilation{action, result.OutputID, asked.(time.Time)})
	}
	return result.response(), nil
}

// publish shares a result in Go's own cache, now and whenever it is a hit. A failure costs only hits.
func (s *session) publish(ctx context.Context, c compilation) {
	result, err := intact(s.native, c.action)
	if err != nil || result.OutputID != c.output { // another command has replaced it
		return
	}
	if result, err = store(s.local, s.tools.key(c.action), result.body); err == nil {
		s.share(ctx, c.action, result)
	}
}

func store(place *cache.Cache, key cache.ActionID, body []byte) (stored, error) {
	if _, _, err := place.PutNoVerify(key, bytes.NewReader(body)); err != nil {
		return stored{}, err
	}
	return intact(place, key)
}

// shareable also keeps back a package about which the compiler has printed something, as with -gcflags=-m.
// Go stores that text first, under a key of its own, and a hit without it would be silent.
func (s *session) shareable(action cache.ActionID, body []byte) bool {
	if !whollyKeyed(body) {
		return false
	}
	printed, err := s.native.Get(cache.Subkey(action, "stdout"))
	return err == nil && printed.Size == 0
}

func (s *session) mayShare() bool { return s.shared != nil && s.shared.MayShare() }

// A stored result is in a local cache.
type stored struct {
	cache.Entry
	path string
	body []byte
}

func (s stored) response() response {
	return response{OutputID: s.OutputID[:], Size: s.Size, Time: s.Time, DiskPath: s.path}
}

// intact returns a local result whose bytes have their hash. Go checks only the size, and what it built from a damaged
// file would be shared with everyone.
func intact(place *cache.Cache, key cache.ActionID) (result stored, err error) {
	if result.body, result.Entry, err = place.GetBytes(key); err != nil {
		return result, err
	}
	result.path = place.OutputFile(result.OutputID)
	_, err = os.Stat(result.path) // GetBytes takes a missing file for an empty one
	return result, err
}

func (s *session) share(ctx context.Context, action cache.ActionID, result stored) {
	if !s.mayShare() {
		return
	}
	key, path, made := s.tools.key(action), result.path, result.Time
	output := &content.Blob{
		Ref:  content.Ref{Digest: content.Digest(result.OutputID), Size: result.Size},
		Open: func() (io.ReadCloser, error) { return os.Open(path) }, Origin: path,
	}
	s.sharing.Go(func() error {
		if err := s.shared.Share(ctx, key[:], output, made); err != nil {
			s.giveUp(err)
		}
		return nil
	})
}

// fetch returns an empty response for a miss.
func (s *session) fetch(ctx context.Context, action cache.ActionID) (response, error) {
	if s.shared == nil {
		return response{}, nil
	}
	action = s.tools.key(action)
	result, err := s.shared.Find(ctx, action[:])
	if result.GetOutput() == nil {
		return response{}, err
	}
	output := wire.ToRef(result.GetOutput())
	key := cache.Subkey(cache.ActionID(output.Digest), "fetched")
	if _, err := intact(s.local, key); err != nil {
		var body bytes.Buffer
		if err := s.shared.Copy(ctx, output, &body); err != nil {
			return response{}, err
		} else if err := s.local.PutBytes(key, body.Bytes()); err != nil {
			return response{}, err
		}
	}
	path, made := s.local.OutputFile(cache.OutputID(output.Digest)), time.UnixMicro(result.GetMade())
	return response{OutputID: output.Digest[:], Size: output.Size, Time: made, DiskPath: path}, nil
}
