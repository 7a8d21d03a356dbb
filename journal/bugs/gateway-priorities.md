# Bazel refused to build with any priority

**How it showed.** Either flag for priority ended Bazel with 34.

**Found by.** A tester of the connectors.

**Cause.** The gateway ignores priorities, but offered no range of them.

**Fix.** It offers all.

**Tests.** `TestEveryOfferedVersionOfTheAPIIsFollowed`.

**Cost.** None.
