# Layers gave other files than ninja

**How it showed.** A sibling's layer undid a change, a removed private file was packed, and one of two writers was lost.

**Cause.** A step's layers were those of its needs, one need after another, so a merged layer could bring back an older file. A layer holds only bytes: no removal, mode, time or hard link. Nothing compared the steps' writes.

**Fix.**

- A step's layers are its ancestors, each once and after all that it needs. Only the largest merge among its needs is reused. `quarry ninja` orders its layers by the same code.
- Each edge runs under `quarry` itself (`internal/ninja/offline`). That lists the tree before and after the command, notes removals, modes, times and hard links in a second mount, and replays those of the ancestors. A time from the clock becomes one that keeps the order and repeats.
- Compiles, links and archives only replay removals, so they depend on what they read, as before.
- A last step, `|tree`, fails if two edges that nothing orders change one path. It does so even if they write the same bytes, since two equal appends look like two equal copies.
- An edge fails if it leaves a path in `/tmp` that another command names.

I did not put removals in the layer format. That would have changed every merge, and still lost modes and times.

**Tests.** `TestLayersAreTheAncestorsInOrder`, `TestTranslationLeavesNinjasFiles`, and `TestRecipeSeeds` in `test/ninja/differential`.

The differential passed seeds 50001 to 51000, two projects each. lz4 gave ninja's files under both CMake and Meson, but for their logs and private records, and passed `--check`.

**Cost.** Each step starts `quarry` once, about 14 ms outside the sandbox, and runs again after an upgrade of it. An edge that is no compile, link or archive also runs again when a file is added or removed anywhere,
or when a file of the generator's or of an edge before it changes. In a build among the sources it does so after any edit. Setting times copies those files into its sandbox. None of that is measured on a large project.

[Some gaps](translation-gaps.md) remain.
