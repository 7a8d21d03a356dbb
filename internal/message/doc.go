// Package message has all that passes between a cell and the rest of the schedulers. A cell has one stream to the
// leader, one to each owner of builds, and one to each other cell:
//
//	owner  -- Requests -->  cell  -- Report -->  leader
//	owner  <-- Answers --   cell  <-- Orders --  leader
//	                        cell  <-- Loans -->  cell
//
// Each message is a batch of plain data. Once it is sent, its sender changes nothing in it, and nothing that it
// points to. So it can be handed to another goroutine as it is, or be encoded for another machine.
//
// A stream keeps its order, and loses messages only by ending. Nothing orders two streams, and any of them may be
// slow. Two rules make up for that:
//   - What the ledger records is in no message. Each part learns from its own copy which builds there are, and which
//     images they have.
//   - A message says how far its sender had followed the ledger. It waits in an Inbox until its receiver has come
//     as far. So no want reaches a cell before its build does, and no answer reaches an owner before its entry does.
package message
