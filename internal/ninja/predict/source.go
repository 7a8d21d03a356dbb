package predict

import (
	"bytes"
	"io"
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// maxSourceBytes is how much of a file is searched for includes.
const maxSourceBytes = 16 << 20

// head returns the start of a regular file, or nothing.
func head(name string, most int64) []byte {
	file, err := disk.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	data := make([]byte, min(info.Size(), most))
	n, _ := io.ReadFull(file, data)
	return data[:n]
}

// parseIncludes knows the preprocessor's ways to name a file, the assembler's and Fortran's.
func parseIncludes(text []byte) (includes []include) {
	add := func(named include, ok bool) {
		if ok {
			includes = append(includes, named)
		}
	}
	var around conditions
	for line := range bytes.Lines(text) {
		line = bytes.TrimLeft(line, " \t")
		directive, isDirective := bytes.CutPrefix(line, []byte("#"))
		word, rest := cutWord(bytes.TrimLeft(directive, " \t"))
		switch {
		case isDirective && (string(word) == "include" || string(word) == "include_next" || string(word) == "import" || string(word) == "embed"),
			isDirective && string(word) == "1", // a preprocessed Fortran source names its original, which the compiler opens
			bytes.EqualFold(word, []byte("include")):
			named, ok := quotedName(rest)
			switch {
			case !around.none():
			case around.depth == 0 && (!isDirective || string(word) == "1"): // Fortran's, which no preprocessor follows
				named.odds = Sure
			default:
				named.odds = Likely
			}
			add(named, ok)
		case isDirective && string(word) == "define":
			_, value := cutWord(bytes.TrimLeft(rest, " \t"))
			add(headerName(value))
		}
		if isDirective {
			around.directive(string(word), rest)
		}
		around.comments(line)
	}
	for _, mark := range []string{"__has_include", ".incbin", ".include"} {
		for _, rest, found := bytes.Cut(text, []byte(mark)); found; _, rest, found = bytes.Cut(rest, []byte(mark)) {
			add(quotedName(bytes.TrimPrefix(rest, []byte("_next"))))
		}
	}
	return includes
}

func cutWord(text []byte) (word, rest []byte) {
	end := 0
	for end < len(text) && ('a' <= text[end]|0x20 && text[end]|0x20 <= 'z' || text[end] == '_' || '0' <= text[end] && text[end] <= '9') {
		end++
	}
	return text[:end], text[end:]
}

func quotedName(text []byte) (include, bool) {
	text = bytes.TrimLeft(text, " \t(\\")
	if len(text) == 0 || !strings.ContainsRune(`<"'`, rune(text[0])) {
		return include{}, false
	}
	end := bytes.IndexAny(text[1:], ">\"'\\\n")
	if end <= 0 {
		return include{}, false
	}
	return include{name: string(text[1 : 1+end]), beside: text[0] != '<', odds: Possible}, true
}

// headerName reads the value of a macro that an #include may use.
func headerName(value []byte) (include, bool) {
	named, ok := quotedName(value)
	return named, ok && command.HasAnyPrefix(path.Ext(named.name), ".h", ".inc", ".def", ".ipp", ".inl") && path.Ext(named.name) != ".html"
}

// conditions follows what could make the preprocessor skip a line. A header's own guard does not count.
type conditions struct {
	depth, directives int
	guard             []byte // the macro of an #ifndef that is the first directive
	guarded           bool
	commented         bool
}

func (c *conditions) none() bool { return !c.commented && (c.depth == 0 || c.depth == 1 && c.guarded) }

func (c *conditions) directive(word string, rest []byte) {
	macro, _ := cutWord(bytes.TrimLeft(rest, " \t"))
	switch c.directives++; {
	case strings.HasPrefix(word, "if"):
		if c.depth++; c.directives == 1 && word == "ifndef" {
			c.guard = macro
		}
	case c.commented:
	case word == "define" && c.directives == 2:
		c.guarded = c.guard != nil && bytes.Equal(macro, c.guard)
	case word == "endif" || strings.HasPrefix(word, "el"):
		if c.guarded = c.guarded && c.depth > 1; word == "endif" {
			c.depth--
		}
	}
}

func (c *conditions) comments(line []byte) {
	if bytes.IndexByte(line, '*') < 0 {
		return
	}
	if opens, closes := bytes.LastIndex(line, []byte("/*")), bytes.LastIndex(line, []byte("*/")); opens != closes {
		c.commented = opens > closes
	}
}
