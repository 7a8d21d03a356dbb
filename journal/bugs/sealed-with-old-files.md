# A workspace generator's recipe was sealed with old files

**Found by.** A tester of the sandbox.

**How it showed.** A generator rewrote `config.h`, of which the sources had an old copy. If that file was a report, or under `discard`, the build used the old bytes, and exited with 0.

**Cause.** The sealer lays the generator's `out` over the inputs, and `out` lacks such files.

**Fix.** The generator's own run seals its recipes on trial (`outputs/trial.go`), which shows the omitted paths that they lead to, pass through, or hold in a directory.
If any of those has changed, the output `^removed` is a directory, with the list of removals and a tree of changes that includes them. The sealer then uses that tree.
Another tree may lead elsewhere, so a generator with reports or discarded files also depends on what the trial looked at. For a source, that is mostly its kind.

**What was rejected.** Listing each omitted path as removed drops it, in silence, from a directory that the recipe names. Refusing such a directory fails a generator with a log and a recipe that names `./`. Handing on all reports would have them compared.

**Format.** A file at `^removed` means what it did. Release 0.8's sealer refuses a directory there with `invalid_recipe`, and its results are no hits, since `step.Behaviour` has risen.

**Cost.** A generator with reports runs again when a file that its recipe names appears or goes.

**Tests.** `TestAWorkspaceGeneratorIsSealedAsAnOrdinaryOneIs` and `TestWhatTheBuilderLooksAtDecidesAHit`.
