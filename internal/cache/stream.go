package cache

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// streamMessageBytes keeps a message of plain bytes within a pooled buffer of 1 MiB.
	streamMessageBytes = 1<<20 - 1024
	// streamsPerNode keeps a client that stalls from holding more than a few of a node's slots.
	streamsPerNode = 8
	// packAhead is how many chunks of one stream are being packed at a time. One processor packs slower than a link sends.
	packAhead = 3
	// sharedPackings is how far one stream of a blob may be behind another, and still be spared the packing.
	sharedPackings = 8
)

// A largeBlob is one that is being sent to several nodes.
type largeBlob struct {
	*content.Blob
	early    bool // its packing does not wait for a go-ahead
	begun    sync.Once
	mu       sync.Mutex
	packings [sharedPackings]packing // by index, modulo their number
	reached  map[*node]int64         // the most that each has had of earlier tries
}

// reach notes where a node goes on, and reports whether that is further than ever.
func (b *largeBlob) reach(n *node, offset int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	further := offset > b.reached[n]
	b.reached[n] = max(b.reached[n], offset)
	return further
}

type packing struct {
	index int
	frame func() []byte // nil if the chunk goes as it is
}

// pack begins to pack a chunk, unless another stream has. plain is in use until the result has been called.
func (b *largeBlob) pack(index int, plain []byte) (frame func() []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	shared := &b.packings[index%sharedPackings]
	if shared.frame == nil || shared.index != index {
		*shared = packing{index, sync.OnceValue(func() []byte {
			if packed := chunk.Pack(plain); len(packed) < len(plain) {
				return packed
			}
			return nil
		})}
		go shared.frame()
	}
	return shared.frame
}

// packFirst begins to pack the first chunks. If they cannot be read, a stream meets that too.
func (b *largeBlob) packFirst() {
	reader, err := b.Open()
	if err != nil {
		return
	}
	defer reader.Close()
	for index := range min(packAhead, int(chunk.Count(b.Size))) {
		buffer := chunk.Buffer()
		n, _ := fill(reader, buffer)
		if n != chunk.Length(b.Size, int64(index)) {
			return
		}
		frame := b.pack(index, buffer[:n])
		go func() {
			frame()
			chunk.Recycle(buffer)
		}()
	}
}

// stream sends a large blob to one node, once that gives the go-ahead. Each node
// has its own reader, so none holds up another. It goes on from where the node says, which checks the digest.
func stream(ctx context.Context, f *flight, blob *largeBlob, first *wire.WriteLargeRequest) (*wire.WriteResponse, error) {
	select {
	case f.node.streams <- struct{}{}:
		defer func() { <-f.node.streams }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	call, err := f.node.WriteLarge(ctx)
	if err != nil {
		return nil, err
	}
	// Send and Header fail once the node has answered, and CloseAndRecv then has that answer.
	if _ = call.Send(first); blob.early {
		blob.begun.Do(blob.packFirst)
	}
	header, _ := call.Header()
	if offset, asks := chunk.IsGoAhead(header); asks {
		f.gained = blob.reach(f.node, offset)
		if err := sendBytes(call, f, blob, offset); err != nil {
			return nil, sourceError{sourceTrouble(blob.Blob, err)}
		}
	}
	response, err := call.CloseAndRecv()
	if status.Code(err) == codes.InvalidArgument {
		return nil, sourceError{changed(blob.Blob)}
	}
	return response, err
}

// sendBytes returns only the errors of reading blob.
func sendBytes(call wire.Cache_WriteLargeClient, f *flight, blob *largeBlob, offset int64) error {
	f.moved()
	reader, err := blob.Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := skip(reader, offset); err != nil {
		return err
	}
	if begun := offset % chunk.Bytes; begun > 0 { // the rest of that chunk goes as it is
		rest := make([]byte, chunk.Bytes-begun)
		n, err := fill(reader, rest)
		if offset += int64(len(rest)); err != nil || !sendChunk(call, f, rest[:n], nil) || n < len(rest) {
			return err
		}
	}
	type pending struct {
		plain []byte
		frame func() []byte
	}
	var window []pending
	for index, more := int(offset/chunk.Bytes), true; more || len(window) > 0; window = window[1:] {
		for ; more && len(window) < packAhead; index++ {
			buffer := chunk.Buffer()
			n, err := fill(reader, buffer)
			if err != nil {
				return err
			}
			window, more = append(window, pending{buffer[:n], blob.pack(index, buffer[:n])}), n == chunk.Bytes
		}
		if !sendChunk(call, f, window[0].plain, window[0].frame()) {
			return nil
		}
		chunk.Recycle(window[0].plain) // Send has copied it
	}
	return nil
}

// skip passes over a reader's first bytes. If it has fewer, the node finds that the blob has changed.
func skip(reader io.Reader, count int64) (err error) {
	if file, seeks := reader.(io.Seeker); seeks && count > 0 {
		_, err = file.Seek(count, io.SeekCurrent)
	} else if _, err = io.CopyN(io.Discard, reader, count); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// sendChunk reports whether the node still listens.
func sendChunk(call wire.Cache_WriteLargeClient, f *flight, plain, frame []byte) bool {
	defer f.moved()
	if frame != nil {
		return call.Send(&wire.WriteLargeRequest{Data: frame, Packed: true}) == nil
	}
	for piece := range slices.Chunk(plain, streamMessageBytes) {
		if call.Send(&wire.WriteLargeRequest{Data: piece}) != nil {
			return false
		}
		f.moved()
	}
	return true
}
