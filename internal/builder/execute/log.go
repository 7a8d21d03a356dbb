package execute

import (
	"bytes"
	"regexp"
	"slices"
	"syscall"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/steplog"
)

// MaxMessageBytes bounds what a failure's message holds of the end of a step's output.
const MaxMessageBytes = 8 << 10

// A log is a step's standard output and error.
type log struct {
	*steplog.Buffer
	lowered []byte
}

// explain returns a failure's message, which ends with the step's last output.
func (l *log) explain(reason string) string {
	if end := steplog.Last(l.Bytes(), MaxMessageBytes); len(end) > 0 {
		return reason + "\n" + string(end)
	}
	return reason
}

// mentions looks for any of some phrases, given in lower case, once the step has ended.
func (l *log) mentions(phrases ...string) bool {
	if l.lowered == nil {
		l.lowered = bytes.ToLower(l.Bytes())
	}
	return slices.ContainsFunc(phrases, func(phrase string) bool { return bytes.Contains(l.lowered, []byte(phrase)) })
}

// blamesFallocate reports whether the log puts an error down to that call: on its own line, or as a traceback does.
func (l *log) blamesFallocate(errno syscall.Errno) bool {
	return l.mentions(errno.Error()) && regexp.MustCompile(`fallocate(\(.*\n(.*\n)?)?.*`+errno.Error()).Match(l.lowered)
}

// addLog puts the log of a step that succeeded beside its outputs.
func (a *Attempt) addLog(output *log) {
	text := output.Bytes()
	if len(text) == 0 {
		return
	}
	if a.workspace != nil {
		text = []byte(a.workspace.Spellings().Generalise(string(text)))
	}
	blob := content.BytesBlob(text)
	a.result.Bundle.Add(blob)
	a.Log = blob.Ref
}
