# Commands and reports

## What its bugs taught

- **Write users' files in one place.** `-o`, `get`, `--reports`, `--events` and `bazelrc` each destroyed a file in a way of their own, until all went through [one guard](../../users-files.md).
- **A list is whole, or it is an error.** Answers dropped what the cache was slow to give, and called it lost.
- **A finished build must always read the same,** whatever runs or is collected later.
- **The nearest figure at hand is usually the wrong one.** The dashboard and `why` gave false reports by matching names alone.
- **A reader that has stalled must not hold up an exit.**

## The bugs

| bug | cause or cure |
| --- | --- |
| [A cancelled build forgot a workspace hit, and all after it](../cancelled-build-forgets-a-workspace-hit.md) | A query tries all of a family's records |
| [Lists of steps](../listings.md) | A list is whole or an error, and is sent in batches that fit. |
| [Many timelines](../many-timelines.md) | Answers about whole builds wait for memory. |
| [A deposed leader](../deposed-leader.md) | Status goes by terms and followers, and `why` by a failed run's observations. |
| [Steps on pages and in logs](../step-pages.md) | The leader adds what the ledger does not know of a step. |
| [A rerun has no log](../rerun-has-no-log.md) | The last rerun's log lies beside the entry. |
| [Listing past a limit](../listing-past-a-limit.md) | A query that meets a limit sooner than the build did gives an error. |
| [Reruns after a failover](../reruns-after-failover.md) | A failed check listed an earlier leader's reruns as cached. |
| [A failover shortened a check's message](../difference-after-a-failover.md) | The record holds it. |
| [`steps` can gain lines later](../steps-grow-later.md) | A list that depends on missing content is stored when first asked for. |
| [A page never showed the first error](../first-error-never-came.md) | It asks again. |
| [`wait` removed other recipes' reports](../wait-removes-other-reports.md) | It goes by the record's recipe file. |
| [Two images with one tag](../two-images-with-one-tag.md) | They are refused. |
| [`attest` failed for a pinned build that no longer fitted in memory](../attest-evaluates-a-pinned-build.md) | The listing has images and sealers. |
| [`--reports` removed a user's directory](../reports-remove-a-users-directory.md) | It goes by the content too. |
| [A file of events was replaced](../events-file-replaced.md) | It is emptied in place. |
| [`attest` was quadratic](../attest-was-quadratic.md) | It asks by name and id. |
| [`why` failed for a step with a very long list of outputs](../why-on-a-long-list-of-outputs.md) | The answer leaves the outputs out. |
| [A deposed leader denied a step that `steps` had listed](../answers-of-a-deposed-leader.md) | insight asked no majority |
| [`steps` called reports lost when the cache was only silent](../silent-reports-called-lost.md) | an error was dropped |
| [A successful build could not be listed while the cache was full](../queries-need-room.md) | its list had to be stored first |
| [`get` replaced a directory](../get-overwrites.md) | It checked one path, and wrote another. |
| [`get` wrote a link as a file](../get-links.md) | A digest does not say what it is. |
| [`-o` deleted through a mount](../output-through-mount.md) | An old output that holds one is not replaced. |
| [A digest from another disk](../digests-across-disks.md) | Digests are remembered within one mount. |
| [`-o` left empty files after a loss of power](../outputs-after-power-loss.md) | Each file is synced before the renames. |
| [`--local` inside `--local` waited for ever](../nested-local.md) | The inner command shares the outer one's cluster. |
| [`-o` deleted sources, or stopped halfway](../outputs-over-sources.md) | It refuses first. |
| [A killed `--local` build ran again](../abandoned-local-builds.md) | The next command cancels it. |
| [`wait -o` deleted sources](../wait-replaces-sources.md) | Where a source may lie, only an unchanged earlier output is replaced. |
| [An early failure ended the critical path](../timeline-of-lost-failures.md) | A step whose end is known comes first. |
| [`builds` listed a build twice](../reused-key-listed-twice.md) | A row must match its record's index. |
| [`steps` came in several orders](../steps-order.md) | It sorts by name and id. |
| [Questions failed at once without a cache](../questions-without-a-cache.md) | They ask again for 60 s, and exit with 69. |
| [Faults found by trying reports, images, pins and events](../tests-and-releases.md) | Seven in the product, and what held. |
| [`--reports` deleted files through a link or a mount](../reports-delete-sources.md) | One guarded writer. |
| [`--events` emptied a source](../events-empty-a-source.md) | It was opened before sealing. |
| [`--reports` replaced a part of an output](../reports-over-outputs.md) | A command spares what it has written. |
| [A crashed test kept the earlier run's passing report](../stale-reports.md) | Earlier reports are removed. |
| [A killed `-o` left half an output](../killed-output-becomes-a-source.md) | Locked scratch directories, and a sweep. |
| [`-o` lost a late edit](../edit-lost-during-output.md) | Exchange, then hash. |
| [A loss of power took `-o` back](../output-lost-with-power.md) | Directories were not synced. |
| [`bazelrc --dir` replaced a user's key](../bazelrc-replaces-a-key.md) | It had no guard. |
| [A build succeeded while its events had a failure](../told-failures-forgotten.md) | A failure is recorded before it is told. |
| [Events left out steps that ran](../events-lose-steps.md) | Reruns were counted as runs. |
| [A step could end after the one that needed it](../events-out-of-order.md) | No leader tells of a step that ends between two. |
| [`attest` misnamed a step's image](../attest-misnames-the-image.md) | It read references, and not resolved steps. |
| [`attest` omitted the builder that sealed](../attest-omits-the-sealer.md) | `steps` leaves out sealers. |
| [`attest` altered names](../attest-alters-names.md) | It refuses. |
| [`put oci:` refused sound images](../oci-sound-images-refused.md) | It was stricter than the specification. |
| [The dashboard gave false figures](../dashboard-false-figures.md) | Each was the nearest at hand. |
| [`why` compared a step with another of its name](../why-blames-another-step.md) | Builds record their recipe file. |
| [`steps` listed an incomplete directory with no warning](../unproved-listing.md) | The leader says when it has presumed. |
| [A stalled reader of a job's log defeated `--cancel-on-exit`](../stalled-log-reader.md) | only the events' writes were bounded |
| [A stalled reader of events defeated `--cancel-on-exit`](../stalled-events-reader.md) | writes ignored the interrupt |
| [`quarry run` gave programs each other's libraries](../run-passes-libraries-on.md) | each copy gets its own run path |
| [`quarry flaky` does not see the runs of `--runs`](../runs-are-not-flaky.md) | open |
| [A sparse checkout uploaded an ignored file](../sparse-checkout-leaks.md) | Git gets the rules that only its index has. |
| [A worktree below `.git` uploaded an ignored file](../worktree-below-git-leaks.md) | The innermost checkout is found first. |
| [A submodule without its repository uploaded ignored files](../astray-repository-leaks.md) | A `.git` that leads nowhere is refused. |
| [`quarry test` passed on a mix of two branches](../test-mixed-two-snapshots.md) | each round sealed the sources again |
| [A few slow readers stopped everybody's listings](../slow-readers-hold-listings.md) | A list waits for its reader on disk. |
| [A question that waited its turn for a minute failed](../questions-give-up-in-line.md) | The leader says that the call is in line. |
| [Git was asked otherwise than in the user's shell](../git-in-the-users-shell.md) | It gets the user's name for the checkout, and the variables that name one. |
| [An edit that was undone during a scan got a clean version](../stash-during-a-scan.md) | The files are looked at again after git has answered. |
| [A relative path in an option of `init` led nowhere](../init-relative-path.md) | the tools started above the project |
| [`init` refused options that only had two dots](../init-refused-dots.md) | a parent always exists |
| [`quarry run` buried data that a build had appended](../run-and-appended-data.md) | The file keeps its length. Open for a program that sums itself. |
| [`quarry run` started another program than the one named](../meson-name-taken-for-a-path.md) | one meaning of a name overwrote the other |
| [A shard reached a test's fixtures and children](../shards-reached-children.md) | the cases are named on the command line |
| [The copy of `quarry run` kept a deleted directory](../run-kept-a-directory.md) | only files were removed |
| [`quarry flaky` counts one shared run for each build](../flaky-counts-a-run-many-times.md) | open |
| [A failover hides a flaky test](../failover-hides-a-flaky-test.md) | open |
| [`quarry compare` calls an edge that was up to date removed](../compare-and-fresh-edges.md) | open |
| [`quarry compare` with a build that 0.9 pinned lists every inner step](../compare-with-an-old-pin.md) | open |
| [The alert for added waits fires on an idle farm](../second-runs-count-as-waits.md) | open |
| [`quarry replay` calls another failure the same as the cluster's](../replay-compares-only-names.md) | open |
| [`quarry test` passed without the tests of a broken program](../tests-of-a-broken-program.md) | A broken command that follows a program may have added tests. A limit for other commands. |
| [A flaky test passed, though two of its runs had failed](../flaky-test-blamed-on-times.md) | Four runs were too few to blame the sources' times. |
| [A retried job was refused its key](../key-refused-for-gits-answers.md) | Git's answers, the client's program and the settings are not held against it. |
| [An older `quarry test --supersede` cancelled a newer commit's](../older-test-supersedes-the-newer.md) | Its later builds have the place of its first. |
| [A retried `quarry test --supersede` was cancelled by an earlier build](../retried-test-took-an-old-place.md) | The place in a group belongs to the submission. |
| [A repeated key gave a shallow clone's version to a full clone](../key-kept-a-shallow-version.md) | The history is compared too. |
| [After a tag, a job's second retry cancelled the build of its first](../retry-cancelled-its-own-build.md) | A failed build is compared before it is replaced. |
| [After an upgrade, a retried `quarry test --key` exited with 2](../upgraded-test-refused-its-key.md) | Another program's recipe gets a key of its own. |
| [In a hook of a linked worktree, an exported tree lost a source](../export-in-a-hook-lost-a-source.md) | Copies of tracked files are taken. |
| [With `GIT_DIR` alone, ignored files were uploaded](../git-dir-alone-leaked.md) | The directory is a checkout, as it is for git. |
| [The export of a subdirectory lost a source](../export-of-a-subdirectory.md) | A copy is known by its last name and its bytes. |
| [`timeline` gives the time after the last step to no step](../timeline-loses-its-tail.md) | open |
| [Usage forgets the steps from before a failover](../usage-forgets-at-a-failover.md) | open |
| [Usage misses a shortage of memory](../usage-misses-short-memory.md) | open |
| [A quick step's share of flaky runs is too high](../flaky-share-is-too-high.md) | open |
| [The dashboard shows a disabled GoogleTest case as passed](../dashboard-passes-a-disabled-case.md) | open |
| [A step's page shows only 20 outputs](../dashboard-hides-outputs.md) | open |
| [The dashboard does not find a step by its route](../search-ignores-routes.md) | open |
| [A proxy's own page makes the dashboard show an error of JavaScript](../proxys-page-shows-a-script-error.md) | open |
| [Compare picks the build of another project](../compare-picks-another-project.md) | open |
| [Steps that have become identical have no history](../twins-share-a-history.md) | open |
| [No shard ran a case that was not listed](../shards-skipped-unlisted-cases.md) | The first shard only leaves out the cases of the others. |
| [A shard found what its listing had left](../shards-ran-main-three-times.md) | A listing that changes files is undone. |
