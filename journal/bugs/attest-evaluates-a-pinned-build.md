# `attest` fails for a pinned build that no longer fits in memory

**Partly open.** Found by the test of pinned builds, in CI.

**How it showed.** Once `attest` named each step's image, it evaluated the build. Under a lower `memory_bytes`, it failed.

**Fix.** A pin's listing has each step's image, and is used when the evaluation fails. `TestPinnedBuildsOfEveryKindKeepTheirAnswers` shows it.

**Still open.** With a workspace step, `attest` also asks for the build's sealers, which the listing lacks. It then fails until there is memory again: `TestAPinnedWorkspaceBuildIsAttestedUnderLessMemory`.

**Cost.** A pin's first renewal describes each step. Not measured.
