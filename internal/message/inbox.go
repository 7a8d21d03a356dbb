package message

// Seen is part of each message that may have to wait.
type Seen struct {
	Applied uint64 // the index of the last fact that the sender had heard of
}

func (s Seen) applied() uint64 { return s.Applied }

// An Inbox holds the messages of one stream until the receiver has heard of all the facts that their sender had.
// Its zero value is empty.
type Inbox[M interface{ applied() uint64 }] struct{ held []M }

// Put adds the stream's next message.
func (in *Inbox[M]) Put(message M) { in.held = append(in.held, message) }

// Ready reports whether there is a message for a receiver that has heard of the facts up to an index.
func (in *Inbox[M]) Ready(applied uint64) bool {
	return len(in.held) > 0 && in.held[0].applied() <= applied
}

// Take removes the message that is ready.
func (in *Inbox[M]) Take() M {
	message := in.held[0]
	if clear(in.held[:1]); len(in.held) == 1 {
		in.held = in.held[:0] // the usual case, which allocates nothing
	} else {
		in.held = in.held[1:]
	}
	return message
}
