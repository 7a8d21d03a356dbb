# `attest` failed for a pinned build that no longer fitted in memory

**How it showed.** Once `attest` named each step's image, it evaluated the build. Under a lower `memory_bytes`, it failed.

**Found by.** The test of pinned builds, in CI.

**Fix.** A pin's listing has each step's image, and the build's sealers.

**Cost.** A pin's first renewal describes each step, and walks them once more.

**Tests.** `TestPinnedBuildsOfEveryKindKeepTheirAnswers` and `TestAPinnedWorkspaceBuildIsAttestedUnderLessMemory`.
