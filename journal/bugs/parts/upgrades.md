# Upgrades

## What its bugs taught

- **Fixing a builder does not fix its entries.** Wrong results stay in the trace, so a fix must change the identity of every step that it may have touched.
- **Old nodes drop what they do not know, silently.** Each new field needs a gate, and a test that compares the two releases' states.
- **Test against the real last release,** built from its commit.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Wrong entries outlived their fixes](../behaviour-version.md) | The version of the builder's behaviour is stamped on the image, so old builds stay readable. |
| [0.8's client could not back up an upgraded cluster](../old-client-cannot-back-up.md) | New rows go under a key that it passes. |
| [A restore brought back what 0.8's builders had recorded in a fall back](../restore-forgets-a-fall-back.md) | The first image renews the floor. |
| [Old entries came back](../old-entries-return.md) | The rise of the protocol lays a floor under the behaviour. |
| [The protocol rose beside a rebooting builder](../rise-beside-a-rebooting-builder.md) | It waits for all that `status` lists. |
| [New fields reached old nodes](../new-fields-reach-old-nodes.md) | A builder passes over handling, and any other unknown field is refused. |
| [Sealing followed the defaults](../sealing-follows-the-defaults.md) | Its list of omitted variables never grows. |
| [Rules could change without a gate](../ungated-rules.md) | A test compares the states of two releases. |
| [A canary passed on old builders](../canary-on-old-builders.md) | It never moves to an earlier behaviour. |
| [An upgrade dropped a pinned report](../upgrade-drops-a-pinned-report.md) | Earlier builds keep their reruns. |
| [The fifth version's wrong entries stayed in use](../sixth-protocol.md) | The protocol is 6 and the behaviour 2, at the cost of one stop and one cold build. |
| [The sixth version's wrong entries would have stayed in use](../seventh-protocol.md) | The protocol is 7 and the behaviour 3, at the same cost. |
| [A node that the fourth version drained is still waited for](../drained-by-the-fourth-version.md) | Open: nothing stored tells its drain from one that never ended. |
| [Nodes and clients of the last release keep its bugs](../last-releases-bugs.md) | no fix is possible |
| [Builds hung at the first division after an upgrade](../stream-outlasts-an-upgrade.md) | When the protocol rises, every epoch and every stream to an evaluator ends. |
