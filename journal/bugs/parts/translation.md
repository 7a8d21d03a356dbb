# Projects that build through a generator

## What its bugs taught

- **An edge hands on more than bytes.** Later edges saw the times, modes, links, removals and files in `/tmp` that earlier ones had left. A step that lacked one of those gave another result with no error.
- **Reading scripts fails open.** We looked for signs that a command compares times, and missed those with no sign. [Running it under two orders](../../translation-two-orders.md) tests the property itself.
- **Let the project's own tool give the verdict.** Each imitation of CTest or of Meson's runner dropped a setting.
- **Refuse by name** what cannot be done right. But a refusal of an ordinary project is a bug too, so try each rule on real ones.

## The bugs

| bug | cause or cure |
| --- | --- |
| [A git that is not on the step's PATH](../git-past-its-stand-in.md) | Open. It reads a withheld file, and the build fails. |
| [Small gaps of the translation](../translation-small-gaps.md) | `#import`, a chosen time of access and high limits are now as under ninja. |
| [A translation's steps lacked what the generator had](../translation-inputs.md) | Steps now get all of `/build`, `/tmp` and the environment. |
| [Layers gave other files than ninja](../translation-layers.md) | Layers are ordered, removals, modes and times are replayed, and unordered writers fail. |
| [A translation offered the wrong file](../translation-offers.md) | Files come from the final tree, and shared names fail. |
| [Generators that run CMake or Meson did not repeat](../translation-repeats.md) | Their logs and random records are no longer sealed. |
| [What a translation's steps still do not hand on](../translation-gaps.md) | Each gap is right, a named failure, or shown to be beyond telling. |
| [Translated edges found times in 2000, and missed links and limits](../translation-times-links-limits.md) | Times are recent, and links, limits and attributes are handed on or refused. |
| [A translation's steps missed times, modes, links and files in /tmp](../translation-more-than-bytes.md) | Nine silent differences from ninja, each with its cause. |
| [Ordinary CMake projects were refused, or did not repeat](../translation-ordinary-projects.md) | `CONFIGURE_DEPENDS`, `-g` in `CFLAGS`, locks and scratch files work. |
| [A translated Meson test lost what the translation did not know](../meson-tests-lost-fields.md) | Meson runs copies of its own records |
| [CTest's tests were listed or selected wrongly](../ctest-listing.md) | no `-C`, hooks that print, and one long pattern |
| [Tests behind a link out of the project vanished](../translation-links-out.md) | a step that uses such a link fails |
| [A translated command compared times that had been made equal](../translation-flattened-times.md) | real times, and older products |
| [A translated project failed once its outputs were collected](../translation-after-retention.md) | steps that vary are unreproducible |
| [An edge failed after an earlier one had removed a link above its output](../translation-link-above-an-output.md) | the directory is made at the edge's turn |
| [A translated command that compares times with no sign of it](../translation-unseen-comparisons.md) | Commands run under two orders. Open for a few narrow cases. |
| [A translated test misses the files of an earlier test](../translated-tests-undeclared-order.md) | A suite whose tests share a path runs in order too. Open for a test that fails alone. |
| [A translated edge that varied with no sign failed once its outputs were collected](../translation-edges-that-vary.md) | Its entry lapses after a rerun in vain. |
| [Under `quarry meson`, a named pipe counted as a file](../meson-takes-a-pipe-for-a-file.md) | the listing is asked |
| [A translated `make` replaced an edited file, or wanted a maintainer's tool](../translation-replaced-an-edit.md) | a target that comes out differently is refused |
| [A translated `make` misjudged a file among the sources](../translation-guessed-products.md) | Make says which rules it follows. Open for an absent tool. |
| [A translation refuses a link or a comparison that does not matter](../translation-needless-refusals.md) | A second run tells. Open where there can be none. |
| [Two uses of a link out of the project went unseen](../translation-unwatched-links.md) | One step lists such links, and rehearses CMake. |
| [CMake and Meson took Debian for another system](../steps-lacked-their-distribution.md) | Steps lacked `/etc/debian_version`. |
| [A translated suite ran once more in order, though its tests shared nothing](../suite-ran-in-order-needlessly.md) | a scheduler's copy of the ledger lagged |
| [A translated project skipped the second of two copies to one place](../translated-overlay.md) | the command runs under two orders of its sources |
| [A translated `make` kept more kinds of old product](../translated-make-missed-products.md) | generators, directories and git's patterns count |
| [A translated suite dropped `CMAKE_CTEST_ARGUMENTS`](../translated-ctest-arguments.md) | all arguments of the target are used |
| [A translated test did not find what it would under its tool](../translated-tests-surroundings.md) | tests get logs, records and their own files |
| [Two more ways to use a link out of the project went unseen](../translation-links-to-parents.md) | such links, and the listing, are watched |
| [`quarry init` kept a path of the checkout, and offered a dangling link](../init-paths-and-libraries.md) | paths are moved; the file is offered |
| [A translated `tar u` added files again](../translated-tar-update.md) | It is refused. |
| [A nested ninja or `tar u` took unchanged files for new](../translated-noted-times.md) | Files keep the times that were written down. |
| [Translated edges missed two limits](../translated-low-limits.md) | Low limits on open files and processes are handed on. |
| [Translated hard links were none, or half](../translated-hard-links.md) | An overlay tells the names of an input apart. |
| [A search by way of a link took another header](../translated-search-by-a-link.md) | Outside a step, the translation refuses it. **Superseded** by [translating without guesses](../../translation-without-guesses.md). |
| [A script passed for a plain compiler](../translated-compiler-script.md) | Its removals and modes are now handed on, as are a compiled wrapper's. |
| [The translation misread the shell's text](../translated-shell-text.md) | Outside a step it follows variables and scripts, and takes sound calls again. **Superseded** by [translating without guesses](../../translation-without-guesses.md). |
| [A pasted `__TIMESTAMP__` got the wrong time](../translated-pasted-time.md) | A compile asks its preprocessor whether it needs the dates. |
| [A translation filled holes, and kept a directory's date](../translated-holes.md) | A sparse file stays sparse, and a compile dates its directory. **Superseded** by [translating without guesses](../../translation-without-guesses.md). |
| [A project's own `test` target passes without a test](../own-test-target-without-tests.md) | fixed |
| [A mark hid an edit of a source that another rule names](../mark-hides-another-rule.md) | fixed |
| [One build tries the URLs of only one fetch of a file](../two-lists-in-one-build.md) | fixed |
| [A Go source that is a link out of the project](../go-link-out-of-the-project.md) | refused by name |
| [A translated `make` replaces a program that was edited by hand](../translation-edited-program.md) | The client records the order anew. Open for objects and libraries. |
| [A test passed without a file that it had looked for](../test-lacked-a-file.md) | It gets all of `all`, or proves that it needs less. |
| [`quarry test` ran a command that nobody had asked for](../test-ran-an-unasked-command.md) | Outside `all`, a test gets only its own programs. |
| [Go's generator and tests did not repeat](../go-generator-varied.md) | Imports are taken in order, and a test is marked as unreproducible. |
| [`//go:embed` did not compile with Go 1.24 or 1.25](../go-embed-on-older-go.md) | An outline ends with a declaration. |
| [A Go workspace behind a link was passed over](../go-workspace-behind-a-link.md) | `init` asks go in both directories, and refuses if they differ. |
| [A Go file whose name is not UTF-8 was dropped](../go-drops-odd-names.md) | go sees the name, and the package is refused if it needs the file. |
| [A Go file that go passes over failed all tests for its name](../go-odd-name-failed-all-tests.md) | Vet's step does not ask for it. |
| [A Go test that left a process passed](../go-test-leaves-a-process.md) | Its output is read to the end, for as long as go waits. |
| [A chosen test waits for every custom command](../chosen-test-waits.md) | open |
| [A target that `init` was given fails for another target's command](../named-target-runs-others.md) | open |
| [`quarry init app` spoils a Meson project whose `app` lies in a subdirectory](../init-with-a-meson-name.md) | open |
| [A fixture that copies a directory and starts a server fails](../fixture-leaves-a-server.md) | open |
| [A skipped test is called failed if one in its `DEPENDS` fails](../skipped-test-is-called-failed.md) | open |
| [A disabled test that another depends on counts as passed](../disabled-test-counts-as-passed.md) | open |
| [The commands of `compdb` fail with a precompiled header](../compdb-and-precompiled-headers.md) | open |
| [The commands of `compdb` lack a header that is generated among the sources](../compdb-lacks-a-header.md) | open |
| [A Go workspace of two tidy modules does not build](../go-workspace-lacks-a-version.md) | open |
| [An old line of `go.work.sum` fails every output](../go-stale-sum-fails-all.md) | open |
| [A mistyped import is blamed on `GOPROXY=off`](../go-typo-blames-the-proxy.md) | open |
| [A module whose archive has entries for directories is called a checksum mismatch](../go-archive-with-directories.md) | open |
| [A folder `util copy` breaks the Go package `util`](../go-folder-with-a-space.md) | open |
| [A linked file in a package with cgo fails the tests](../go-link-beside-cgo.md) | open |
| [`CGO_CFLAGS_ALLOW` is dropped](../go-drops-allowed-flags.md) | open |
| [A Go that lies in a git checkout is stored without its programs](../go-in-a-checkout.md) | open |
| [A Go suite that `TestMain` runs is called no test](../go-testmain-is-no-test.md) | open |
| [The JUnit file leaves out Go tests that could not be built](../go-junit-omits-unbuilt-tests.md) | open |
| [An error in `//go:embed` names the wrong line](../go-embed-wrong-line.md) | open |
| [For Go, `init --no-git` still sends the commit's hash](../go-no-git-sends-the-commit.md) | open |
| [`vendor --mirror` does not help a crate whose index is not on HTTP](../cargo-mirror-and-git-index.md) | open |
| [`quarry run` gave a Go program the system's library](../go-run-loads-the-system.md) | Its copy knows which directory stands for the project. |
| [`-march=native` behind a script was not refused](../native-behind-a-script.md) | The tracer notes such arguments, and reads response files. |
| [A script that only filtered out `-march=native` was refused](../filter-of-native.md) | Tools for text may be given it. |
| [A nested configuration that only tries that flag is refused](../nested-probe-of-native.md) | Open. |
| [The install of a nested build fails `--check`](../nested-install-varies.md) | Open. A time that is cut to seconds gets a tick that follows the clock. |
| [A dirty checkout got a clean version](../git-answers-were-derived.md) | Each of git's commands gives its own answer. |
| [Settings of git's gave false answers](../git-settings-passed-for-harmless.md) | The list is of the harmless ones. |
| [A submodule's other branches were uploaded](../submodule-status-leaks.md) | Such a description is withheld. |
| [A project found no tags and no hooks in `.git`](../git-had-no-tags.md) | They have their true names, or the listing fails. |
| [The fix of git's answers refused ordinary work](../git-refuses-ordinary-work.md) | Settings that git never reads, an ignored submodule and a lost `TMPDIR` now pass. |
| [`git diff --no-index` dropped the user's settings](../git-patch-drops-settings.md) | They refuse a patch by name. |
| [A fresh clone configures again](../git-clone-configures-again.md) | Fixed for settings. Open for packed tags under a recursive glob. |
| [A translated `make` does not notice a `touch`](../translation-misses-a-touch.md) | open |
| [`init` needs a cluster for a Go outside `/usr`](../go-init-needs-a-cluster.md) | open |
| [A cleanup that cannot run goes unnamed beside another failure](../cleanup-goes-unnamed.md) | open |
| [A program outside `all` listed no tests](../excluded-program-listed-no-tests.md) | The listing gets the recipe's programs, and a chosen one. |
| [A test's program was not built if it had a version](../versioned-test-program-not-built.md) | CMake's symbolic links count as its links do. |
| [`quarry test` passed without the tests that a custom target outside `all` lists](../custom-target-lists-no-tests.md) | The tests are listed again after such commands. |
| [A slow Go generator failed for a file of another system](../go-index-of-old-files.md) | go's index goes by the age of files, and is now off. |
