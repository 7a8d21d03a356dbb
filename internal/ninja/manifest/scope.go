package manifest

import (
	"slices"
	"strings"
)

// When a variable is read:
//   - Top-level values, an edge's own values and its paths: as their statement is read.
//   - A rule's values: after the whole manifest, so they see the last value of each variable.

// scope holds the variables and rules of the manifest or of one subninja.
type scope struct {
	parent    *scope
	variables map[string]string
	rules     map[string]*rule
}

type rule struct {
	bindings map[string]template
	nested   bool // see refersToItsOwn
}

type binding struct{ name, value string }

// phonyRule is the built-in rule. A subninja's rule of the same name is an ordinary one.
var phonyRule = &rule{}

// ruleVariables are all that a rule may set.
var ruleVariables = []string{
	"command", "depfile", "deps", "description", "dyndep", "generator",
	"msvc_deps_prefix", "pool", "restat", "rspfile", "rspfile_content",
}

func newScope(parent *scope) *scope {
	return &scope{parent: parent, variables: map[string]string{}, rules: map[string]*rule{}}
}

func (s *scope) variable(name string) string {
	for ; s != nil; s = s.parent {
		if value, ok := s.variables[name]; ok {
			return value
		}
	}
	return ""
}

func (s *scope) rule(name string) *rule {
	for ; s != nil; s = s.parent {
		if r := s.rules[name]; r != nil {
			return r
		}
	}
	return nil
}

// own returns a variable that takes precedence over the edge's rule. In ninja an edge
// with no bindings uses its file's scope as its own, so there the file's variables do.
func (e *Edge) own(name string) (string, bool) {
	if len(e.bindings) == 0 {
		value, ok := e.scope.variables[name]
		return value, ok
	}
	for _, b := range slices.Backward(e.bindings) {
		if b.name == name {
			return b.value, true
		}
	}
	return "", false
}

// variable returns a variable as the edge's paths see it, which is without the rule.
func (e *Edge) variable(name string) string {
	if value, ok := e.own(name); ok {
		return value
	}
	return e.scope.variable(name)
}

// evaluate returns a variable as the edge's rule sees it. Load has checked that it has a value.
func (e *Edge) evaluate(name string, quote func(string) string) string {
	if late, has := e.rule.bindings[name]; !strings.Contains(string(late), "$") && name != "in" && name != "in_newline" &&
		name != "out" {
		if value, ok := e.own(name); ok {
			return value
		} else if has {
			return string(late)
		}
		return e.scope.variable(name)
	}
	text := make([]byte, 0, 4096) // on the stack, and enough for most commands
	_ = e.walk(name, nil, func(piece string, isPath bool) {
		if isPath {
			piece = quote(piece)
		}
		text = append(text, piece...)
	})
	return string(text)
}

// walk emits the pieces of a variable's value. active holds the rule's variables
// that are being walked. It fails if one refers to itself.
func (e *Edge) walk(name string, active []string, emit func(piece string, isPath bool)) error {
	switch name {
	case "in":
		emitPaths(e.Inputs, " ", emit)
		return nil
	case "in_newline":
		emitPaths(e.Inputs, "\n", emit)
		return nil
	case "out":
		emitPaths(e.Outputs, " ", emit)
		return nil
	}
	if value, ok := e.own(name); ok {
		emit(value, false)
		return nil
	}
	late, ok := e.rule.bindings[name]
	if !ok {
		emit(e.scope.variable(name), false)
		return nil
	}
	if slices.Contains(active, name) {
		return e.Position.errorf("the variables of rule %q form a cycle: %s -> %s", e.Rule, strings.Join(active, " -> "), name)
	}
	active = append(active, name)
	for piece, isVariable := range late.pieces() {
		if !isVariable {
			emit(piece, false)
		} else if err := e.walk(piece, active, emit); err != nil {
			return err
		}
	}
	return nil
}

func emitPaths(nodes []*Node, separator string, emit func(piece string, isPath bool)) {
	for i, node := range nodes {
		if i > 0 {
			emit(separator, false)
		}
		emit(node.Path, true)
	}
}

// refersToItsOwn reports whether one of the rule's values names another. Only such a rule can hold a cycle.
func (r *rule) refersToItsOwn() bool {
	for _, value := range r.bindings {
		for piece, isVariable := range value.pieces() {
			if isVariable && r.bindings[piece] != "" {
				return true
			}
		}
	}
	return false
}

// checkVariables fails if one of the variables of the edge's rule has no value for it.
func (e *Edge) checkVariables() error {
	for _, name := range ruleVariables {
		if err := e.walk(name, nil, func(string, bool) {}); err != nil {
			return err
		}
	}
	return nil
}

// expand returns the template's text, with the variables that lookup gives.
func (l *lexer) expand(t template, lookup func(name string) string) string {
	if !strings.Contains(string(t), "$") {
		return string(t)
	}
	var text strings.Builder
	text.Grow(len(t))
	for piece, isVariable := range t.pieces() {
		if isVariable {
			piece = lookup(piece)
		}
		if text.Len()+len(piece) > MaxValueBytes {
			l.failf("a value is longer than %d bytes", MaxValueBytes)
			break
		}
		text.WriteString(piece)
	}
	return text.String()
}

// expandPath returns the canonical path that a template of the statement at a position names.
func (l *lexer) expandPath(t template, lookup func(name string) string, at Position) string {
	path := l.expand(t, lookup)
	if path == "" {
		l.fail(at.errorf("the path %q is empty", t))
	}
	return Canonical(path)
}
