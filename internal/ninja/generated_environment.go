package ninja

// The generator's environment is part of the configuration, and the user may build from another shell. So a try's file
// replaces the user's only if the try had an environment that is known to have made the user's.

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/replay"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const otherEnvironment = "it may have been configured with other variables, which you would have to set first"

// secretVariable matches what is not recorded even under seal.
var secretVariable = lazy.Regexp(`(?i)^[^=]*(TOKEN|SECRET|PASS|KEY|CRED|AUTH|COOKIE|PRIVATE)|://[^/]*@`)

// signEnvironment takes a hash that cannot be run backwards, since a variable may be a secret.
func signEnvironment() disk.Signature {
	sum := sha256.Sum256([]byte(strings.Join(environment(), "\x00")))
	return signText(string(sum[:]))
}

func nameOf(variable string) string {
	name, _, _ := strings.Cut(variable, "=")
	return name
}

// recordable returns nearly all variables, since the generator's modules may read any. The directory for temporary
// files may be gone by the next build.
func recordable(env []string) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(env), func(variable string) bool {
		return !strings.Contains(variable, "=") || nameOf(variable) == "TMPDIR" ||
			slices.Contains(shellVariables, nameOf(variable)) || secretVariable().MatchString(variable)
	})))
}

// environmentWith completes recorded variables with those of the user's that are never recorded.
func environmentWith(recorded []string) []string {
	env := slices.DeleteFunc(environment(), func(variable string) bool { return len(recordable([]string{variable})) > 0 })
	return slices.Sorted(slices.Values(append(env, recordable(recorded)...)))
}

// NoteConfiguration records the command of the generator that has started this process for a build directory, if any.
func NoteConfiguration(dir string) error { return replay.Witness(dir, recordable) }

// isKnownEnvironment reports whether variables have made the user's files at the last check.
func (c *comparison) isKnownEnvironment(env []string) bool {
	known := c.state.Findings
	recorded := known.Sufficient.Open()
	return known.Environment == signEnvironment() && slices.Equal(env, environment()) ||
		recorded != nil && slices.Equal(env, environmentWith(recorded))
}

// environments returns those with which the generator may have run, the likeliest first.
func (c *comparison) environments() (all [][]string) {
	add := func(env []string) {
		if !slices.ContainsFunc(all, func(other []string) bool { return slices.Equal(env, other) }) {
			all = append(all, env)
		}
	}
	if recorded := c.state.Findings.Sufficient.Open(); recorded != nil && (c.current || c.generator != nil) {
		if add(environmentWith(recorded)); c.current && c.known.Failed == 0 {
			return all
		}
	}
	for _, seen := range c.known.Variables {
		if variables := seen.Open(); variables != nil {
			add(environmentWith(variables))
		}
	}
	add(environment())
	return all
}

// findMoved returns the name of a variable that the user has pointed away from a directory which the generator has
// used, and which is gone. Neither its old value nor its new one can then be taken for the configuration.
func (c *comparison) findMoved(env []string) string {
	for _, variable := range env {
		name, value, _ := strings.Cut(variable, "=")
		now := filepath.SplitList(os.Getenv(name))
		for _, dir := range filepath.SplitList(value) {
			if c.old != nil && filepath.IsAbs(dir) && len(now) > 0 && !slices.Contains(now, dir) && !disk.StatOf(dir).Exists() &&
				slices.ContainsFunc(c.old.Found, func(look state.Look) bool {
					return strings.HasPrefix(c.files.Path(look.File), filepath.Clean(dir)+"/")
				}) {
				return name
			}
		}
	}
	return ""
}

// recordEnvironment keeps the variables of the try, if they make the user's files also without any secret.
func (c *comparison) recordEnvironment(ctx context.Context) {
	known, job := c.state.Findings, c.try.job
	variables := recordable(job.Env)
	if c.current && len(c.swaps) == 0 && slices.Equal(known.Sufficient.Open(), variables) {
		c.found.Environment, c.found.Sufficient = known.Environment, known.Sufficient
		return
	}
	if slices.Equal(job.Env, environment()) {
		c.found.Environment = signEnvironment()
	}
	if !c.try.isWhole() || c.rerun || c.found.DoubtsEnvironment() {
		if c.current || c.rerun {
			c.found.Sufficient = known.Sufficient
		}
		return
	}
	if slices.ContainsFunc(job.Env, secretVariable().MatchString) {
		job.Env = slices.DeleteFunc(slices.Clone(job.Env), secretVariable().MatchString)
		if made := c.configure(ctx, job); !made.isWhole() || !c.makeTheSame(c.try, made) {
			return
		}
	}
	c.found.Sufficient = state.Seal(variables)
}

// askingCommand matches the ways in which a CMake project may learn of variables: by name, through a program or a
// module, in a search, or with the time.
var askingCommand = lazy.Regexp(
	`(?i)ENV\b|exec(ute_process|_program)|include\s*\(\s*"?\w+[\s")]|find_|\bPROGRAM\b|TIMESTAMP`)

// ignoresVariables reports whether the generator is CMake, on a project that has no way to ask for one.
func (c *comparison) ignoresVariables() bool {
	return c.exists(cmakeCache) && !slices.ContainsFunc(c.try.record.Found, func(look state.Look) bool {
		return look.Sight == disk.Content && !c.isSurroundings(look.File) &&
			askingCommand().MatchString(readText(c.files.Path(look.File)))
	})
}

// isReproduced reports whether the try's environment is known to have made a file as the user has it.
func (c *comparison) isReproduced(id disk.ID) bool {
	last, now := c.old.Write(id), c.files.Sign(id, disk.Bytes)
	switch stale := c.state.Findings.Stale[c.files.Path(id)]; {
	case stale.Reproduced && stale.Signature == now:
		return c.asBefore
	case slices.Contains(c.explained, c.files.Path(id)):
		return true
	case c.regenerated != 0 && (now == disk.Absent || c.files.Stat(id).Changed >= c.regenerated):
		return true
	case last == nil:
		return c.asBefore && c.current && now == disk.Absent && !c.state.Findings.DoubtsEnvironment()
	}
	return c.asBefore && (last.After == now || c.isAsAnEdgeLeft(id))
}
