// Package fleet keeps track of the builders: which are connected, which are fit for work, and in which pool.
// It knows nothing of steps. The dispatcher keeps those in the Work of each builder and pool, and is told
// when one of them is affected. Like the dispatcher, it has no I/O, clock or goroutine.
//
// # Silence
//
// A builder's steps go to others after 0.5 s without a connection, or 4 s of silence. A large message that is still
// arriving is no silence. The 4 s become 20 while a quarter of the builders keep stalling, or while the leader's
// machine is overloaded and no packets are lost.
//
// A silent builder whose machine acknowledges packets is starved or stopped. It keeps its steps for 40 s, after which
// it cannot be told from one that hangs, and gets no more work after 4 s. If as many builders are sound as starved,
// and one of them is as large, it gets none from 1.5 s of silence until it has spoken for 10 s without such a stall,
// or the next step in line has waited 40 s. A step that fails after such a silence runs again, and the fifth time
// fails with builder_lost.
//
// Behind a relay it is the relay's machine that answers, so a builder that is cut from that too keeps its steps for
// about 6 s. While a voting scheduler is silent, a relay's answers do not count, since it may be the relay.
//
// A builder at which a step did not arrive gets no steps, while there are others, until large packets have passed
// both ways.
package fleet
