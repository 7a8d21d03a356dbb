package rpc

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/experimental"
)

// largestPooled is the exponent of the largest buffer that is used again.
const largestPooled = 23

func init() { experimental.SetDefaultBufferPool(new(bufferPool)) }

// A bufferPool has a size for each power of two, and does not clear: gRPC fills what it
// takes. Its own pool clears a whole MiB for every message of over 32 KiB.
type bufferPool [largestPooled + 1]sync.Pool

func exponentFor(length int) int { return bits.Len(uint(max(length, 1) - 1)) }

// Get implements mem.BufferPool.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := exponentFor(length)
	if exponent > largestPooled {
		return new(make([]byte, length))
	}
	if buffer, ok := p[exponent].Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

// Put implements mem.BufferPool.
func (p *bufferPool) Put(buffer *[]byte) {
	if exponent := exponentFor(cap(*buffer)); exponent <= largestPooled && cap(*buffer) == 1<<exponent {
		p[exponent].Put(buffer)
	}
}
