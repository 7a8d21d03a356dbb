package scheduler

import (
	"fmt"
	"hash/crc64"
	"math"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A logPlace is how far a reader has come in a step's log. Each piece has it, and a client hands back the last.
type logPlace struct {
	attempt string // the builder's name and the lease's
	offset  int64
	sum     uint64 // of the bytes before the offset, as far as they are in a log's head
}

const (
	// pastTheEnd is the offset of a reader who has had the stored log.
	pastTheEnd = math.MaxInt64
	// sumMark goes between the attempt and the sum, which a client takes for one text.
	sumMark = " #"
)

func extendSum(sum uint64, data []byte) uint64 {
	return crc64.Update(sum, crc64.MakeTable(crc64.ECMA), data)
}

func placeOf(request *wire.LogRequest) logPlace {
	attempt, digits, _ := strings.Cut(request.GetAttempt(), sumMark)
	sum, _ := strconv.ParseUint(digits, 16, 64) // without one, the reader starts over
	return logPlace{attempt, request.GetOffset(), sum}
}

func (p *logPlace) mark(piece *wire.LogPiece) {
	if piece.Attempt, piece.Offset = p.attempt, p.offset; p.sum != 0 {
		piece.Attempt = fmt.Sprintf("%s%s%x", p.attempt, sumMark, p.sum)
	}
}

func (p *logPlace) builder() string {
	builder, _, _ := strings.Cut(p.attempt, " ")
	return builder
}

// pass goes on to the end of the next excerpt.
func (p *logPlace) pass(excerpt *wire.LogExcerpt) {
	p.sum = extendSum(p.sum, inHead(excerpt.GetData(), excerpt.GetOffset()))
	p.offset = excerpt.GetOffset() + int64(len(excerpt.GetData()))
}

// inHead takes some bytes of a log, and their offset.
func inHead(data []byte, offset int64) []byte {
	return data[:min(max(steplog.HeadBytes-offset, 0), int64(len(data)))]
}

// isIn reports whether a stored log begins with what the reader has seen.
func (p *logPlace) isIn(stored []byte) bool {
	seen := inHead(stored[:min(max(p.offset, 0), int64(len(stored)))], 0)
	return p.offset == pastTheEnd || extendSum(0, seen) == p.sum
}
