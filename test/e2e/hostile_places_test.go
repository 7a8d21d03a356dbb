package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// writingCommands has each command that writes a user's file. All write $dir/t/build.json, which is init's choice.
var writingCommands = map[string]string{
	"build -o":        `build main.json -o $dir/t`,
	"wait -o":         `wait $id -o $dir/t`,
	"build --reports": `build main.json --reports $dir`,
	"wait --reports":  `wait $id --reports $dir`,
	"build --events":  `build main.json --events $dir/t/build.json`,
	"wait --events":   `wait $id --events $dir/t/build.json`,
	"get":             `get $digest -o $dir/t/build.json`,
	"timeline":        `timeline $id -o $dir/t/build.json`,
	"backup":          `cluster backup $dir/t/build.json`,
	"init":            `init -C $dir/t`,
}

// hostilePlaces has scripts that call refused or written, and end with 0 if all is well.
// src/deep/t/build.json is a source, and volume/t/build.json another file of the user's.
var hostilePlaces = map[string]string{
	"a source":                    `refused src/deep`,
	"a link to its directory":     `ln -s src/deep link; refused link`,
	"a link further down":         `rm -r out/t; ln -s ../src/deep/t out/t; refused out`,
	"a link that stays inside":    `ln -s src/deep/t t; refused .`,
	"a link to a source":          `ln -s ../../src/deep/t/build.json out/t; written out || :`,
	"a hard link to a source":     `ln src/deep/t/build.json out/t; written out || :`,
	"a mount of sources":          `mount --bind src/deep out; refused out`,
	"a place mounted as a source": `cp -r volume out/t/build.json; mount --bind out/t/build.json src/deep; refused out`,
	"a mounted file":              `touch out/t/build.json; mount --bind volume/t/build.json out/t/build.json; refused out`,
	"a mount below":               `mkdir -p out/t/build.json/m; mount --bind volume out/t/build.json/m; refused out`,
	"a kill in the middle": `before=$("$0" put .)
		under="strace -f -o /dev/null -e inject=fsync:signal=KILL"
		if ! written out; then
			test ! -e out/t/build.json; test "$("$0" put .)" = "$before"
			under=; written out
		fi
		test -s out/t/build.json; test -z "$(find out -name '.*')"`,
}

func TestNoCommandDestroysAFileInAHostilePlace(t *testing.T) {
	testkit.Need(t, "strace", "/usr/bin/unshare")
	w := onShared(t)
	s := shell("echo output >out; echo report >report; : "+w.Salt, inputs{"src": "./src"})
	s.Reports = names{"build.json": "report"}
	for _, dir := range []string{"src/deep", "volume", "out"} {
		w.Write("model/"+dir+"/t/CMakeLists.txt", "")
	}
	w.Write("model/src/deep/t/build.json", "precious")
	w.Write("model/volume/t/build.json", "precious")
	built := w.Build(w.WriteRecipe("model/main.json", recipe{Steps: steps{"t": s}, Outputs: names{"build.json": "t^out"}}))
	for command, line := range writingCommands {
		for place, script := range hostilePlaces {
			t.Run(command+" at "+place, func(t *testing.T) {
				own := harness.NewWorkspace(t).With(w.Config)
				said := unshared(t, own, "-rm", `cp -r '`+w.Path("model")+`' project; cd project
					id=`+built.ID+` digest=`+built.Outputs["build.json"].Digest+`
					written() { dir=$1; $under "$0" `+line+` >&2; }
					refused() { if written $1; then echo "not refused"; fi; }
					`+script+`
					cat src/deep/t/build.json volume/t/build.json`)
				equal(t, "the user's files", said, "preciousprecious")
			})
		}
	}
}

// bazelrc cannot be in that table, since it writes files of other names.
func TestBazelrcReplacesOnlyItsOwnKey(t *testing.T) {
	_, w := onOwn(t, append(small(), "--gateways=1")...)
	w.Write("key.pem", "precious")
	for range 2 {
		w.Quarry("bazelrc", "--dir=pass").Expect(t, 0)
		w.Quarry("bazelrc", "--dir=.").Expect(t, 2, "would replace")
	}
	equal(t, "the user's key", w.Read("key.pem"), "precious")
}

func TestNoFlagReplacesWhatAnotherWrites(t *testing.T) {
	w := onShared(t)
	s := shell("mkdir out; echo output >out/x; echo report >report; : "+w.Salt, nil)
	s.Reports = names{"x": "report"}
	file := w.WriteRecipe("build.json", recipe{Steps: steps{"t": s}, Outputs: names{"t": "t^out"}})
	for verb, what := range map[string]string{"build": file, "wait": w.Build(file).ID} {
		w.Shell("rm -rf a b c d; mkdir -p a b/t c/t")
		w.Quarry(verb, what, "-o", "a", "--events", "a/t").Expect(t, 2, "another flag")
		w.Quarry(verb, what, "-o", "b", "--events", "b/t/events").Expect(t, 2, "another flag")
		for range 2 {
			w.Quarry(verb, what, "--reports", "c", "--events", "c/t/x").Expect(t, 0)
			contains(t, "the events", w.Read("c/t/x"), "build_ended")
			w.Quarry(verb, what, "-o", "d", "--reports", "d").Expect(t, 0)
			equal(t, "the files", w.Shell("cat d/t/* d/t^*/x c/t^*/x"), "output\nreport\nreport\n")
		}
	}
}

func TestEventsAmongTheSourcesChangeNoBuild(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", only(shell(": >out", inputs{"src": "./"})))
	first := w.Build(file, "--events", "events", "--key", w.Salt)
	equal(t, "the build", w.Build(file, "--events", "events", "--key", w.Salt).ID, first.ID)
	w.Quarry("build", w.Write("broken.json", "{"), "--events", "events").Expect(t, 2)
	equal(t, "the events of a refused build", w.Read("events"), "")
}

func TestNoEarlierReportStaysForAStepOfTheBuild(t *testing.T) {
	for broken, left := range map[string]string{
		"test": "generated other", "compile": "generated other", "generator": "other test twin",
	} {
		for _, home := range []string{"kept", "new"} {
			if broken == "generator" && home == "new" {
				continue // nothing says which steps it would have written
			}
			t.Run(broken+" fails with a "+home+" home", func(t *testing.T) {
				w := onShared(t)
				reporter := func(script string, in inputs) harness.Step {
					s := shell(script+"; echo passed >junit; : >out", in)
					s.Reports = names{"junit": "junit"}
					return s
				}
				test := reporter("sh test || exit", inputs{"test": "./test", "program": "compile^out"})
				generator := shell("sh generator && cp plan out", inputs{"generator": "./generator", "plan": "./plan"})
				generator.Outputs, generator.Recipes = nil, names{"out": "out"}
				w.WriteRecipe("plan", recipe{Steps: steps{"generated": reporter(": 1", nil)}, Outputs: names{"t": "generated^out"}})
				file := w.WriteRecipe("build.json", recipe{Outputs: names{"all": "all^out", "other": "other^out"}, Steps: steps{
					"compile": shell("sh compile >out", inputs{"compile": "./compile"}), "generator": generator,
					"test": test, "twin": reporter("sh t || exit", inputs{"t": "test^out"}), "other": reporter(": 2", nil),
					"all": shell(": >out", inputs{"a": "twin^out", "b": "generator^out^t"}),
				}})
				w.Shell("touch test compile generator; mkdir -p r/test; touch r/test/notes")
				w.Build(file+"^other", "--reports", "r")
				w.Build(file+"^all", "--reports", "r")
				if w.Write(broken, "exit 3"); home == "new" {
					w.Shell("rm -r '" + w.Home() + "/.cache'")
				}
				w.BuildFails("step_failed", file+"^all", "--keep-going", "--reports", "r")
				got := w.Shell("test -e r/test/notes && find r -name junit | cut -d/ -f2 | sort")
				equal(t, "the steps with a report", strings.Join(strings.Fields(got), " "), left)
			})
		}
	}
}

// A copy of the disk's image is what a loss of power leaves.
func TestWhatACommandHasWrittenSurvivesALossOfPower(t *testing.T) {
	needRoot(t)
	testkit.Need(t, "mke2fs", "/usr/bin/unshare")
	w := onShared(t)
	w.WriteRecipe("build.json", only(shell("echo new >out", nil)))
	equal(t, "the output", unshared(t, w, "-m", `mkdir disk
		mke2fs -q -F -t ext4 image 64M >&2
		mount -o loop,commit=600 image disk
		mkdir disk/result; echo old >disk/result/out; sync -f disk
		"$0" build build.json -o disk/result >&2
		cp image crashed
		umount disk
		mount -o loop crashed disk
		cat disk/result/out`), "new\n")
}
