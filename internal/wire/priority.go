package wire

import (
	"errors"
	"strings"
)

// The priorities of builds. A higher one compares as greater.
const (
	Batch  = Priority_PRIORITY_BATCH
	Normal = Priority_PRIORITY_NORMAL
	Urgent = Priority_PRIORITY_URGENT
)

// Word returns the priority as users write it.
func (p Priority) Word() string { return strings.ToLower(strings.TrimPrefix(p.String(), "PRIORITY_")) }

// ParsePriority is the inverse of Word.
func ParsePriority(word string) (Priority, error) {
	for p := Batch; p <= Urgent; p++ {
		if p.Word() == word {
			return p, nil
		}
	}
	return Normal, errors.New("must be urgent, normal or batch")
}
