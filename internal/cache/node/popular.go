package node

import (
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// When every builder wants the same blob, its answers wait in memory for the
// network. They share one copy of each chunk, from the disk to the socket.
const (
	minSharedBytes = 128 << 10
	maxRecentBytes = 64 << 20
	// chunksField is the number of ReadResponse.chunks.
	chunksField = 1
)

type chunkName struct {
	content.Ref
	index int64
}

// recentChunks holds the big chunks that were read since it last forgot.
type recentChunks struct {
	mu     sync.Mutex
	chunks map[chunkName]func() ([]byte, error)
	bytes  int
}

// read is disk.Reader.Chunk, whose result must not be changed.
func (c *recentChunks) read(reader *disk.Reader, ref content.Ref, index int64) ([]byte, error) {
	name, length := chunkName{ref, index}, chunk.Length(ref.Size, index)
	read := func() ([]byte, error) { return reader.Chunk(ref, index) }
	if length < minSharedBytes {
		return read()
	}
	c.mu.Lock()
	earlier := c.chunks[name]
	if earlier == nil {
		if c.bytes += length; c.chunks == nil || c.bytes > maxRecentBytes {
			c.chunks, c.bytes = map[chunkName]func() ([]byte, error){}, length
		}
		read = sync.OnceValues(read) // whoever runs it, this call waits, so reader is not used twice at once
		c.chunks[name] = read
	}
	c.mu.Unlock()
	if earlier != nil {
		if data, _ := earlier(); data != nil { // an earlier miss proves nothing now
			return data, nil
		}
	}
	return read()
}

func (c *recentChunks) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chunks, c.bytes = nil, 0
}

// A sharingCodec encodes the answer to a read without copying its chunks.
type sharingCodec struct{ encoding.CodecV2 }

func (c sharingCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, ok := message.(*wire.ReadResponse)
	if !ok {
		return c.CodecV2.Marshal(message)
	}
	// Encoded messages concatenate, so all other fields can go first.
	parts, err := c.CodecV2.Marshal(&wire.ReadResponse{Synced: response.GetSynced()})
	for _, data := range response.GetChunks() {
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, chunksField, protowire.BytesType), uint64(len(data)))
		parts = append(parts, mem.SliceBuffer(prefix), mem.SliceBuffer(data))
	}
	return parts, err
}
