package dashboard

import (
	"cmp"
	"fmt"
	"html/template"
	"strconv"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxNameBytes keeps a page small whatever its names are.
const maxNameBytes = 1024

func formats() template.FuncMap {
	return template.FuncMap{
		"name":      name,
		"bytes":     func(text []byte) string { return string(text) },
		"field":     toField,
		"text":      safe.Plain,
		"number":    number,
		"size":      size,
		"span":      span,
		"percent":   percent,
		"few":       func(outputs []content.Entry) []content.Entry { return first(maxOutputRows, outputs).Rows },
		"lowOnDisk": lowOnDisk,
		"minus":     func(a, b int64) int64 { return a - b },
		"plus":      func(a, b int64) int64 { return a + b },
		"over":      func(a, b int64) int64 { return a / b },
		"link":      linkTo,
		"resolved":  func(f *step.Failure) bool { return f.ID != step.ID{} },
		"gain":      gain,
		"failure":   failureInWords,
		"ownLabel":  wire.IsOwnLabel,
		"since":     func(microseconds int64) int64 { return time.Now().UnixMicro() - microseconds },
		"clock":     func(microseconds int64) string { return clock(time.UnixMicro(microseconds)) },
		"when":      clock,
		"headings":  timeline.Headings,
	}
}

func name(text string) string { return safe.Name(shorten(text)) }

// shorten keeps both ends, since paths differ at either.
func shorten(text string) string {
	if len(text) <= maxNameBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxNameBytes/2], "") + "…" + strings.ToValidUTF8(text[len(text)-maxNameBytes/2:], "")
}

func clock(moment time.Time) string { return moment.Format("Jan 2, 15:04:05 MST") }

func number(n int64) string {
	if n < 1000 {
		return strconv.FormatInt(n, 10)
	}
	return fmt.Sprintf("%s,%03d", number(n/1000), n%1000)
}

func size(bytes int64) string {
	value, unit := float64(bytes), "B"
	for _, larger := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if value >= 999.5 {
			value, unit = value/1000, larger
		}
	}
	return fmt.Sprintf("%.3g %s", value, unit)
}

func span(microseconds int64) string {
	switch d := time.Duration(max(microseconds, 0)) * time.Microsecond; {
	case d < time.Second:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	case d < time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d < time.Hour:
		return fmt.Sprintf("%d min %d s", d/time.Minute, d%time.Minute/time.Second)
	default:
		return fmt.Sprintf("%d h %d min", d/time.Hour, d%time.Hour/time.Minute)
	}
}

// gain spells a difference of two durations.
func gain(first, second int64) string {
	if second < first {
		return "−" + span(first-second)
	}
	return "+" + span(second-first)
}

var failureWords = map[step.FailureName]string{
	step.StepFailed: "a step failed", step.MissingOutput: "an output is missing", step.Timeout: "timed out",
	step.FetchFailed: "a download failed", step.InvalidRecipe: "a recipe is invalid", step.NotARecipe: "not a recipe",
	step.InputConflict: "inputs conflict", step.Cycle: "steps form a cycle", step.LimitExceeded: "past a limit",
	step.NoBuilder: "no builder fits", step.BuilderLost: "builders were lost", step.CacheUnavailable: "the cache failed",
	step.Nondeterministic: "a rerun differs", step.InternalError: "an error in Quarry",
}

// failureInWords takes a failure's name, which may be of a later release.
func failureInWords(code any) string {
	text := fmt.Sprint(code)
	return cmp.Or(failureWords[step.FailureName(text)], strings.ReplaceAll(name(text), "_", " "))
}

func percent(part, whole int64) string {
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(max(whole, 1)))
}
