package cache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// readAhead is how many chunks of one large blob are on their way at a time, at least.
	readAhead = 6
	// sharedAhead is divided among the large blobs that a client is reading, if that gives each more.
	sharedAhead = 16
	// pooledBytes is the size from which a blob that is only copied is worth a whole chunk.Buffer.
	pooledBytes = chunk.Bytes / 4
	// relayPatience is the lull after which a reader that was referred to another node goes back.
	relayPatience = 2 * time.Second
)

// Fetch implements content.Store.
func (c *Client) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	if content.IsGathering(ctx) {
		var err error
		if refs, err = c.gather(ctx, refs, receive); err != nil {
			return err
		}
	}
	if !content.IsBorrowing(ctx) || c.site != nil {
		return c.fetch(ctx, refs, plainly, receive)
	}
	return c.fetch(ctx, refs, manner{mayRefer: true, lent: true}, func(ref content.Ref, data []byte) error {
		defer mem.DefaultBufferPool().Put(&data)
		return receive(ref, data)
	})
}

// FetchPacked is Fetch for small blobs that are to be stored again. It verifies them, and leaves them packed.
func (c *Client) FetchPacked(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return c.fetch(ctx, refs, asPacked, receive)
}

// A manner is how chunks are read.
type manner struct {
	mayRefer, packed bool
	pooled           bool // the one chunk comes in a chunk.Buffer
	lent             bool // each is unpacked into one of gRPC's buffers
}

var plainly, asPacked = manner{mayRefer: true}, manner{mayRefer: true, packed: true}

func (c *Client) fetch(ctx context.Context, refs []content.Ref, how manner, receive func(content.Ref, []byte) error) error {
	wanted, seen := make([]content.Ref, 0, len(refs)), make(map[content.Ref]bool, len(refs))
	for _, ref := range refs {
		if !seen[ref] && ref != content.Empty {
			wanted = append(wanted, ref)
		}
		seen[ref] = true
	}
	if seen[content.Empty] {
		if err := receive(content.Empty, []byte{}); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	var missing []content.Ref
	batches := cutReads(wanted)
	err := inParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		outcomes, unfinished := c.readBatch(ctx, batches[index], how)
		for i, o := range outcomes {
			if ref := batches[index][i]; !o.held {
				mu.Lock()
				missing = append(missing, ref)
				mu.Unlock()
			} else if err := receive(ref, o.value); err != nil {
				return err
			}
		}
		return unfinished // last, so that a blob on a silent node holds back no other for ever
	})
	if err != nil || missing == nil {
		return err
	}
	slices.SortFunc(missing, func(a, b content.Ref) int { return a.Digest.Compare(b.Digest) })
	return &content.MissingError{Refs: missing}
}

func (c *Client) readBatch(ctx context.Context, batch []content.Ref, how manner) ([]outcome[[]byte], error) {
	if !chunk.Large(batch[0].Size) {
		return c.readChunks(ctx, batch, 0, how)
	}
	var whole bytes.Buffer // grows with what arrives: the size may be forged
	held, err := c.copyChunks(ctx, batch[0], &whole)
	return []outcome[[]byte]{{held, whole.Bytes()}}, err
}

func (c *Client) readFromNodes(
	ctx context.Context, refs []content.Ref, index int64, how manner,
) ([]outcome[[]byte], error) {
	return question[[]byte]{
		goal: quorum.Find, refs: refs, turn: int(index), revocable: true, urgent: content.IsUrgent(ctx),
		weight: func(ref content.Ref) int64 { return int64(chunk.Length(ref.Size, index)) },
		ask: func(ctx context.Context, f *flight) (answer[[]byte], error) {
			asked := pick(refs, f.Blobs)
			digests, sizes := wire.PackRefs(asked)
			request := &wire.ReadRequest{Digests: digests, Sizes: sizes, Chunk: index, MayRefer: how.mayRefer}
			response, err := f.node.read(ctx, request, how)
			if response.GetRefers() {
				request = &wire.ReadRequest{Digests: digests, Sizes: sizes, Chunk: index, Referred: true}
				response, err = c.readReferred(ctx, f.node, request, how)
			}
			a := answer[[]byte]{values: response.GetChunks(), unread: response.GetUnread()}
			for i, data := range a.values[:min(len(a.values), len(asked))] {
				a.values[i] = how.check(asked[i], index, data)
				a.replies = append(a.replies, c.replyOf(len(data) > 0, response))
				if len(data) > 0 && len(a.values[i]) == 0 { // its bytes are wrong
					a.replies[i] = quorum.Unsure
				}
			}
			return a, err
		},
	}.pursue(ctx, c)
}

var carrying = grpc.ForceCodecV2(chunk.NewCodec())

func (n *node) read(ctx context.Context, request *wire.ReadRequest, how manner) (*wire.ReadResponse, error) {
	if !how.pooled {
		return n.Read(ctx, request)
	}
	const chunksField = 1
	response := new(wire.ReadResponse)
	carrier := chunk.Carrier{Message: response, Field: chunksField}
	if err := n.connection.Invoke(ctx, wire.Cache_Read_FullMethodName, request, &carrier, carrying); err != nil {
		return nil, err
	}
	response.Chunks = [][]byte{carrier.Data}
	return response, nil
}

// check returns a chunk as the reader wants it, or nothing if it is not good.
func (how manner) check(ref content.Ref, index int64, packed []byte) []byte {
	length, large := chunk.Length(ref.Size, index), chunk.Large(ref.Size)
	if len(packed) == 0 || large && (how.packed || len(packed) == length) {
		return packed
	}
	var buffer []byte
	if how.pooled && len(packed) != length && !how.packed {
		buffer = chunk.Buffer()
		defer chunk.Recycle(packed)
	} else if how.lent && len(packed) != length {
		buffer = *mem.DefaultBufferPool().Get(length)
	}
	plain, err := chunk.Unpack(packed, length, &buffer)
	switch {
	case err != nil || !large && content.Sum(plain) != ref.Digest:
		return nil
	case how.packed:
		return packed
	}
	return plain
}

// readReferred has some other node fetch a popular chunk. Only the owner's answer can be a no.
func (c *Client) readReferred(
	ctx context.Context, owner *node, request *wire.ReadRequest, how manner,
) (*wire.ReadResponse, error) {
	nodes := c.latest.Load().serving.nearest(c.roster.Zone())
	if relay := nodes[rand.IntN(len(nodes))]; !relay.suspect.Load() {
		ctx, cancel := relay.whileMoving(ctx, relayPatience)
		defer cancel()
		response, _ := relay.read(ctx, request, how)
		if len(response.GetChunks()) == 1 && len(response.GetChunks()[0]) > 0 {
			return response, nil
		}
	}
	return owner.read(ctx, request, how)
}

// Chunks returns the same packed chunk of each blob straight from a holder, or nil. A large blob must come alone, and
// is verified only by that node.
func (c *Client) Chunks(ctx context.Context, refs []content.Ref, index int64) ([][]byte, error) {
	outcomes, err := c.readFromNodes(ctx, refs, index, manner{packed: true})
	chunks := make([][]byte, len(refs))
	for i, o := range outcomes {
		chunks[i] = o.value
	}
	return chunks, err
}

// Copy implements content.Store.
func (c *Client) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	if ref.Size < pooledBytes && pacerOf(ctx) == nil {
		return c.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
			_, err := w.Write(data)
			return err
		})
	}
	held, err := c.copyChunks(ctx, ref, w)
	if err == nil && !held {
		return &content.MissingError{Refs: []content.Ref{ref}}
	}
	return err
}

// CopyPacked hands a large blob's chunks to a store, which must verify them.
func (c *Client) CopyPacked(ctx context.Context, ref content.Ref, w chunk.Writer) error {
	held, err := c.eachChunk(ctx, ref, 0, asPacked, w.WritePacked)
	if err == nil && !held {
		return &content.MissingError{Refs: []content.Ref{ref}}
	}
	return err
}

func (c *Client) copyChunks(ctx context.Context, ref content.Ref, w io.Writer) (held bool, err error) {
	var sum content.Digest
	if pacer := pacerOf(ctx); pacer != nil {
		held, sum, err = c.copyPaced(ctx, ref, w, pacer)
	} else if !chunk.Large(ref.Size) { // it is verified as it comes
		return c.eachChunk(ctx, ref, 0, plainly, func(data []byte) error {
			_, err := w.Write(data)
			return err
		})
	} else {
		hash := sha256.New()
		held, err = c.eachChunk(ctx, ref, 0, plainly, func(data []byte) error {
			var hashing sync.WaitGroup
			defer hashing.Wait()
			hashing.Go(func() { hash.Write(data) })
			_, err := w.Write(data)
			return err
		})
		sum = content.Digest(hash.Sum(nil))
	}
	if held && sum != ref.Digest {
		held, err = false, fmt.Errorf("%w: a node sent wrong bytes for %s", content.ErrUnavailable, ref.Digest)
		if c.site != nil {
			c.site.fail(err)
		}
	}
	return held, err
}

// eachChunk makes each chunk from the first on a round of its own, so a node that dies or finds rot
// half way costs one request. take must not keep the bytes.
func (c *Client) eachChunk(
	ctx context.Context, ref content.Ref, first int64, how manner, take func([]byte) error,
) (bool, error) {
	type result struct {
		outcome[[]byte]
		err error
	}
	type reading struct {
		done    chan result
		release func()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.reading.Add(1)
	defer c.reading.Add(-1)
	how.pooled = true
	var window []reading
	defer func() {
		for _, ahead := range window {
			ahead.release()
		}
	}()
	for next, count := first, chunk.Count(ref.Size); next < count || len(window) > 0; window = window[1:] {
		for ; next < count && len(window) < max(readAhead, sharedAhead/int(c.reading.Load())); next++ {
			release, err := roomFor(ctx, len(window) == 0)
			if err != nil {
				return false, err
			} else if release == nil {
				break
			}
			done := make(chan result, 1)
			window = append(window, reading{done, release})
			go func(index int64) {
				outcomes, err := c.readChunks(ctx, []content.Ref{ref}, index, how)
				done <- result{outcomes[0], err}
			}(next)
		}
		r := <-window[0].done
		if r.err != nil || !r.held {
			return false, r.err
		}
		err := take(r.value)
		if chunk.Recycle(r.value); err != nil {
			return false, err
		}
		window[0].release()
	}
	return true, nil
}
