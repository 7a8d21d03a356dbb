// Package gocacheprog speaks Go's GOCACHEPROG protocol, over a cache on the local disk and the cluster's.
//
// The local cache has an action only if this machine ran it. Of others' results it keeps only the bytes, so none is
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
	local   *cache.Cache
	shared  *client.GoCache
	sharing errgroup.Group
	giveUp  func(error) // ends the context of all calls to the cluster
}

// Serve answers requests until in ends, and then waits for its uploads. dir must be absolute.
// It calls warn once, if it goes on without the cluster.
func Serve(ctx context.Context, farm *client.Client, dir string, in io.Reader, out io.Writer, warn func(error)) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	local, err := cache.Open(dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	s := &session{local: local, shared: farm.GoCache(ctx)}
	s.giveUp = func(err error) { once.Do(func() { warn(err); cancel() }) }
	s.sharing.SetLimit(parallelShares)
	err = s.converse(ctx, json.NewDecoder(in), json.NewEncoder(out))
	return cmp.Or(err, s.sharing.Wait(), local.Trim())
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
		if sum := content.Sum(r.body); !bytes.Equal(sum[:], r.OutputID) {
			return response{}, errors.New("the OutputID is not the body's SHA-256")
		} else if _, _, err := s.local.PutNoVerify(action, bytes.NewReader(r.body)); err != nil {
			return response{}, err
		}
	}
	path, entry, err := s.intact(action)
	if err == nil {
		s.share(ctx, r.ActionID, path, entry) // a hit too, since the gateway may have forgotten it
		return response{OutputID: entry.OutputID[:], Size: entry.Size, Time: entry.Time, DiskPath: path}, nil
	} else if r.Command == "put" {
		return response{}, err
	}
	answer, err := s.fetch(ctx, r.ActionID)
	if _, gone := errors.AsType[*content.MissingError](err); err != nil && !gone {
		s.giveUp(err)
	}
	answer.Miss = answer.DiskPath == ""
	return answer, nil
}

// intact returns a local result whose bytes have their hash. Go checks only the size, and what it built from a damaged
// file would be shared with everyone.
func (s *session) intact(action cache.ActionID) (path string, _ cache.Entry, _ error) {
	_, entry, err := s.local.GetBytes(action)
	if err != nil {
		return "", entry, err
	}
	path = s.local.OutputFile(entry.OutputID)
	_, err = os.Stat(path) // GetBytes takes a missing file for an empty one
	return path, entry, err
}

func (s *session) share(ctx context.Context, action []byte, path string, entry cache.Entry) {
	if !s.shared.MayShare() {
		return
	}
	output := &content.Blob{
		Ref:  content.Ref{Digest: content.Digest(entry.OutputID), Size: entry.Size},
		Open: func() (io.ReadCloser, error) { return os.Open(path) }, Origin: path,
	}
	s.sharing.Go(func() error {
		if err := s.shared.Share(ctx, action, output, entry.Time); err != nil {
			s.giveUp(err)
		}
		return nil
	})
}

// fetch returns an empty response for a miss.
func (s *session) fetch(ctx context.Context, action []byte) (response, error) {
	result, err := s.shared.Find(ctx, action)
	if result.GetOutput() == nil {
		return response{}, err
	}
	output := wire.ToRef(result.GetOutput())
	key := cache.Subkey(cache.ActionID(output.Digest), "fetched")
	path, _, err := s.intact(key)
	if err != nil {
		var body bytes.Buffer
		if err := s.shared.Copy(ctx, output, &body); err != nil {
			return response{}, err
		} else if err := s.local.PutBytes(key, body.Bytes()); err != nil {
			return response{}, err
		}
		path = s.local.OutputFile(cache.OutputID(output.Digest))
	}
	made := time.UnixMicro(result.GetMade())
	return response{OutputID: output.Digest[:], Size: output.Size, Time: made, DiskPath: path}, nil
}
