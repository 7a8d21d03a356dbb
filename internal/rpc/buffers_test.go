package rpc

import "testing"

func TestPooledBuffersFit(t *testing.T) {
	var pool bufferPool
	for _, length := range []int{0, 1, 4096, 3000, 4097, 1 << largestPooled, 1<<largestPooled + 1} {
		pool.Put(new(make([]byte, length))) // gRPC may hand back a buffer that it made itself
		for _, asked := range []int{length + 1, length} {
			buffer := pool.Get(asked)
			if len(*buffer) != asked || cap(*buffer) > max(2*asked, 1) {
				t.Errorf("asked for %d bytes, got %d of %d", asked, len(*buffer), cap(*buffer))
			}
			pool.Put(buffer)
		}
	}
}
