package junit

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quarrylabs/quarry/internal/lazy"
)

var (
	declaration      = lazy.Regexp(`^\s*<\?xml\s[^>]*\?>`)
	declaredEncoding = lazy.Regexp(`encoding\s*=\s*["']([^"']*)`)
	// forbidden are the characters that XML does not allow, and references to those that are control characters.
	// Test runners copy them from what a test printed.
	forbidden = lazy.Regexp(`[\x00-\x08\x0b\x0c\x0e-\x1f\x{fffe}\x{ffff}]|` +
		`&#0*([0-8]|1[124-9]|2\d|3[01]);|&#x0*(?i:[0-8bcef]|1[\da-f]);`)
)

// Read returns the cases of a report. If that is damaged, it returns those before the damage, and an error.
func Read(report []byte) (cases []Case, _ error) {
	for decoder := xml.NewDecoder(bytes.NewReader(clean(report))); ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return cases, nil
		} else if err != nil {
			return cases, err
		}
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == "testcase" {
			var c Case
			if err := decoder.DecodeElement(&c, &start); err != nil {
				return cases, err
			}
			cases = append(cases, c)
		}
	}
}

// clean returns a report in UTF-8 and without its declaration, with U+FFFD for whatever XML cannot hold.
func clean(report []byte) []byte {
	encoding := unicode.UTF8
	if label := declaredEncoding().FindSubmatch(declaration().Find(report)); label != nil {
		named, err := htmlindex.Get(string(label[1]))
		// A declaration that reads as ASCII is not in UTF-16, whatever it says.
		if name, _ := htmlindex.Name(named); err == nil && !strings.HasPrefix(name, "utf-16") {
			encoding = named
		}
	}
	report, _, _ = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), report) // it replaces what it cannot read
	report = bytes.ToValidUTF8(report[len(declaration().Find(report)):], []byte("\ufffd"))
	return forbidden().ReplaceAllLiteral(report, []byte("\ufffd"))
}
