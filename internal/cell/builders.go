package cell

import (
	"cmp"
	"errors"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file holds the builders' streams.

// A BuilderStream is the cell's end of a builder's stream. Neither method may block.
type BuilderStream interface {
	Send(message *wire.LeaderMessage)
	HangUp()
}

// Links is the part of a fleet.Fleet that goes by what only a host can see. That package describes each method.
type Links interface {
	HearPiece(connection Connection)
	Probed(connection Connection, acknowledged bool)
	RelayIsSilent(connection Connection)
	Severed(connection Connection, relayed bool)
	Disconnect(connection Connection)
	Starved()
}

type builders struct {
	serial   uint64 // numbers streams, and questions to builders
	streams  map[Connection]builderStream
	excerpts map[uint64]excerptQuestion // by number, each for excerptWait at most
}

type builderStream struct {
	BuilderStream
	name string
}

func newBuilders() builders {
	return builders{streams: map[Connection]builderStream{}, excerpts: map[uint64]excerptQuestion{}}
}

func (all *builders) nextSerial() uint64 {
	all.serial++
	return all.serial
}

// ErrNameTaken refuses a member of a group, if a builder outside that group has its name.
var ErrNameTaken = errors.New("a builder outside the group has that name")

// ErrOtherCell refuses a builder that has moved, which must ask the leader again.
var ErrOtherCell = errors.New("the builder is in another cell")

// followBuilder takes or releases a builder, as the ledger has it.
func (c *Cell) followBuilder(name string) {
	if seen := c.config.Ledger.Builder(name); seen != nil && int(seen.GetCell()) == c.config.Number {
		c.dispatcher.Fleet.Welcome(seen)
	} else {
		c.dispatcher.Fleet.Release(name)
	}
}

func (c *Cell) isTaken(name, group string) bool {
	holder := c.dispatcher.Fleet.AdmittedAs(name)
	return group != "" && holder != "" && holder != group
}

// ConnectBuilder takes a builder's new stream and its first message. group is that of its credential, or "".
func (c *Cell) ConnectBuilder(
	name, group string, stream BuilderStream, hello *wire.BuilderMessage,
) (Connection, error) {
	if seen := c.config.Ledger.Builder(name); seen != nil && int(seen.GetCell()) != c.config.Number {
		return 0, ErrOtherCell
	}
	if c.isTaken(name, group) {
		return 0, ErrNameTaken
	}
	connection := Connection(c.builders.nextSerial())
	c.builders.streams[connection] = builderStream{stream, name}
	c.dispatcher.Connect(name, connection, hello)
	c.dispatcher.Fleet.NoteAdmission(name, cmp.Or(group, name))
	return connection, nil
}

// HearBuilder takes a later message.
func (c *Cell) HearBuilder(connection Connection, message *wire.BuilderMessage) {
	c.dispatcher.Receive(connection, message)
	if excerpts := message.GetLogs(); len(excerpts) > 0 && c.builders.streams[connection].name != "" {
		c.hearExcerpts(c.builders.streams[connection].name, excerpts)
	}
}

func (c *Cell) tellBuilders(messages []fleet.Message, hangUp []Connection) {
	for _, message := range messages {
		c.counts.Prefetches += len(message.Body.GetPrefetches())
		c.builders.streams[message.Connection].Send(message.Body)
	}
	for _, connection := range hangUp {
		c.builders.streams[connection].HangUp()
		delete(c.builders.streams, connection)
	}
}
