// Package order keeps a late copy of a request from taking effect.
//
// An order is a call that changes something at the leader. A client that hears no answer sends it again by another way,
// but the network may deliver the first copy at any later time. So each Copy names its command, its number within that,
// and a Stamp: what the client had last heard from the leader. The leader's Book turns a copy away if
//
//   - it was sent to another term, so nothing need outlast a leader;
//   - a later copy of its command has arrived, whatever the answer to that was;
//   - another command about the same subject has begun since its stamp, which covers a command that was killed; or
//   - its stamp is older than all that the book remembers, which bounds the book.
//
// The refusal has a new stamp. A client that is still there sends another copy at once, and one that has gone cannot.
// Copies that are let in take turns for their subject, so none overtakes another inside the leader.
//
// A copy is described in a header, which release 0.10 neither sends nor reads. See journal/late-copies.md.
package order
