// Package stack spares a short-lived goroutine the growth of its stack.
package stack

// Grow is for the start of a goroutine that will need about 16 KiB, as one that makes a gRPC call does.
// Go doubles a stack as it fills, and each time adjusts every frame. Here there are none to adjust yet.
//
//go:noinline
func Grow() {
	var frame [12 << 10]byte
	keep(&frame)
}

//go:noinline
func keep(*[12 << 10]byte) {}
