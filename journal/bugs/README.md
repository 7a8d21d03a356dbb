# Bugs

Each file records one bug: how it showed, its cause, the cures that were weighed, and the one chosen. It tells how things stood when it was written.
Those that are still open are the [known issues](../../docs/known-issues.md). Design decisions are in the [journal](../README.md).

Each part of Quarry has a page that says what its bugs taught, and lists them. Read it before you change that part, and add a row there for each new file.

- [Builders and the sandbox](parts/builders.md)
- [`quarry ninja`](parts/ninja.md)
- [Projects that build through a generator](parts/translation.md)
- [The ledger](parts/ledger.md)
- [The cache, retention and pins](parts/cache.md)
- [The cache in a bucket](parts/bucket.md)
- [The gateway, Bazel and Go's cache](parts/gateway.md)
- [Credentials, members and restoring](parts/members.md)
- [Scheduling and evaluating](parts/scheduling.md)
- [Commands and reports](parts/commands.md)
- [Upgrades](parts/upgrades.md)
- [Tests](parts/tests.md)
