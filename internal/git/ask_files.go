package git

// This file says how each tracked file stood when the build was submitted, so that a step can tell what the build has
// made of it. See answers.Source.

import (
	"errors"
	"io"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/git/answers"
)

// Submitted has the files and links of a project, by their absolute paths.
type Submitted map[string]content.Node

// Add takes a directory whose tree is in a bundle.
func (s Submitted) Add(dir string, tree content.Node, bundle *content.Bundle) error {
	blob := bundle.Get(tree.Digest)
	if tree.Ref == content.Empty || tree.Kind != content.KindDirectory {
		return nil
	} else if blob == nil {
		return &content.MissingError{Refs: []content.Ref{tree.Ref}}
	}
	reader, err := blob.Open()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(reader)
	if err := errors.Join(err, reader.Close()); err != nil {
		return err
	}
	directory, err := content.DecodeDirectory(data)
	if err != nil {
		return err
	}
	for _, entry := range directory.Entries {
		if path := dir + "/" + entry.Name; entry.Kind != content.KindDirectory {
			s[path] = entry.Node
		} else if err := s.Add(path, entry.Node, bundle); err != nil {
			return err
		}
	}
	return nil
}

func (q *inquiry) askSources(project string, submitted Submitted) {
	var parts [answers.SourceParts][]byte
	prefix, assumes := "", false
	if project != q.checkout.Top {
		prefix = q.checkout.relative(project) + "/"
	}
	for _, record := range records(q.git("", "ls-files", "-z", "--stage", "-v")) {
		head, name, _ := strings.Cut(record, "\t")
		fields := strings.Fields(head) // a flag, the mode, the object and the stage
		assumes = assumes || fields[0][0] >= 'a'
		if name, isInside := strings.CutPrefix(name, prefix); isInside {
			source := answers.Source{Flag: fields[0], Mode: fields[1], Object: fields[2], State: answers.Absent}
			if node, isThere := submitted[project+"/"+name]; isThere {
				source.State = answers.StateOf(node)
			}
			part, key := answers.PlaceOfSource(name)
			parts[part] = source.Append(parts[part], key)
		}
	}
	q.setIf(answers.AssumesUnchanged, assumes)
	for part, text := range parts {
		q.set(answers.Sources(part), string(text))
	}
}
