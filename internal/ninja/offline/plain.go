package offline

// This file starts a compile, link or archive. A script does that, and calls the program only if earlier edges have
// left more than bytes. So as a rule such a step does not depend on the program, and outlasts a new version of it.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

const endOfOutputs = "--"

// plainScript sets no variable, since the command may have one of any name.
const plainScript = `# The arguments: the listing of a compile or "", a depfile to remove or "", the outputs,
# "--", and the command.
needs_program() {
	[ -e %[1]s/` + TempDir + ` ] || [ -e %[1]s/` + removalsDir + ` ] && return
	[ -n "$1" ] && [ -e %[1]s/` + DatesDir + ` ] && return
	shift 2
	while [ "$1" != -- ]; do
		[ -e "$1" ] || [ -L "$1" ] && return
		[ -d "${1%%/*}" ] || command -p mkdir -p "${1%%/*}" || exit
		shift
	done
	return 1
}
execute() {
	shift 2
	while [ "$1" != -- ]; do shift; done
	shift
	set -e
	%[2]s
	exec "$@"
}
# This succeeds if the program must look closer, as at a name with an escape.
# read makes a system call for each byte, so sed takes over if the first rule is long.
list() {
	local line rule=
	while read -r line || return; rule="$rule ${line%% \\}"; [ "${line%% \\}" != "$line" ]; do
		[ ${#rule} -lt 512 ] && continue
		rule="$rule $(LC_ALL=C command -p sed -e 's/ \\$//' -e t -e q)" || return 0
		break
	done
	case $rule in *[\\$]*) return 0 ;; esac
	set -f
	set -- $rule
	shift
	LC_ALL=C command -p grep -aqsE %[5]s -- /dev/null "$@"
	[ $? != 1 ]
}
retime() (
	list() { ! command -p cat; }
	said=$(eval "$1" 2>/dev/null | %[1]s/` + ProgramFile + " " + retimeVerb + ` "$2") || exit 2
	[ -n "$said" ] && echo "$said"
)
# This takes the status of the command before the other arguments.
conclude() {
	if [ "${2:-:}" != : ] && eval "$2" 2>/dev/null; then
		retime "$2" "$4"
		case $? in
		0) shift; (execute "$@"); set -- $? "$@" ;;
		1) ;;
		*) exit 1 ;;
		esac
	fi
	[ "$1" = 0 ] && [ -n "$3" ] || exit "$1"
	PATH=/usr/bin:/bin exec rm -f -- "$3"
}
if needs_program "$@"; then %[3]s "$@"; conclude $? "$@"; fi
if [ -n "$1" ] && [ -e %[1]s/` + TwinsDir + ` ]; then command -p touch -cmd @%[4]d %[1]s/` + TwinsDir + `/* || exit; fi
[ -n "$1$2" ] || execute "$@"
(execute "$@")
conclude $? "$@"
`

// PlainScript returns the text of the PlainFile, for edges that share r's umask and limits.
func (r Run) PlainScript() []byte {
	return fmt.Appendf(nil, plainScript,
		PartsDir, strings.Join(r.Limits, "; "), command.Join(callWith(plainVerb, r)...), twinTime/tick,
		command.Join(importStart))
}

func (r Run) plainArguments(command []string) []string {
	var listing string
	if r.Compiles {
		listing = cmp.Or(r.Listing, ":")
	}
	script := []string{"/bin/sh", PartsDir + "/" + PlainFile, listing, r.Depfile}
	return slices.Concat(script, r.Outputs, []string{endOfOutputs}, command)
}

// doPlain takes the script's arguments.
func (r Run) doPlain(args []string) error {
	r.Plain, r.Compiles, r.Depfile, args = true, args[0] != "", args[1], args[2:]
	end := slices.Index(args, endOfOutputs)
	r.Outputs = args[:end]
	return r.do(args[end+1:])
}

// executePlain looks only at the outputs, since a plain edge can remove nothing else.
func (r Run) executePlain(command []string) error {
	for _, output := range r.Outputs {
		if err := os.MkdirAll(filepath.Dir(output), 0o777); err != nil {
			return err
		}
	}
	existed := slices.DeleteFunc(slices.Clone(r.Outputs), func(path string) bool { return lookAt(path) == nil })
	err := r.execute(command)
	for _, path := range existed {
		if err == nil && lookAt(path) == nil {
			err = writePart(removalsDir, path, []byte(path))
		}
	}
	return err
}
