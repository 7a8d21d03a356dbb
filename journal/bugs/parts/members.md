# Credentials, members and restoring

## What its bugs taught

- **No single clock may decide.** One wrong date locked all users out, or made a token last. Expiry goes by time that the nodes have counted.
- **A revocation must outlast the ledger,** and reach open calls and the nodes that one calls, not only new callers.
- **Mark a directory before using it.** Commands deleted or overwrote files that merely had one of our names.
- **Every command can be killed halfway,** and its repeat must work.
- **A user's key lies among their files.** Builds uploaded it until the client looked for it.

## The bugs

| bug | cause or cure |
| --- | --- |
| [A successor found its port taken](../successor-finds-port-taken.md) | A node waits for its ports as for its directory. |
| [A revocation could undo another edit of `authority.json`](../revocation-undid-an-edit.md) | It takes the lock too. |
| [A later release's revocations passed for damage](../lists-of-a-later-release.md) | The node refuses to start. |
| [A revoked cache node became a member](../revoked-cache-node-joins.md) | Only callers were checked. |
| [A removed member's credential went on working](../removed-members-credential.md) | Nodes refuse removed names. |
| [A group's token took another builder's name](../group-takes-a-name.md) | The ledger has each builder's group. |
| [Unsafe changes were not refused](../changes-in-doubt.md) | The leader waits until it can tell. |
| [A used token worked again after the ledger was lost](../used-token-after-a-lost-ledger.md) | An overrule voids tokens. |
| [A revoked name was listed as a scheduler](../revoked-scheduler-is-listed.md) | It is listed before it shows a certificate |
| [Tokens went by the leader's clock alone](../tokens-by-one-clock.md) | They go by the ledger's stopwatch. |
| [Nodes accepted each other's expired credentials](../expired-nodes.md) | They expire by time that nodes have counted. |
| [Clients and builders called a revoked node](../calls-to-a-revoked-node.md) | No cache is called before a scheduler has spoken |
| [A build uploaded its user's credential](../build-uploads-its-credential.md) | The upload is refused. |
| [A cache directory that missed `cluster restore` passed for one with a new key](../directory-misses-a-restore.md) | Any change of key is an arrival, and names must agree |
| [`add-cache` listed a node that the cluster would refuse](../old-cache-node-is-added.md) | It checks the protocol first |
| [One restart of a majority in about 500 voids unused tokens](../restarts-void-tokens.md) | Open. An overrule is told by the term alone |
| [A leader without descriptors](../leader-without-descriptors.md) | Connections that only wait are sent away. |
| [`up` overwrote a user's key](../up-overwrites.md) | It refuses files that it did not write. |
| [A node deleted an operator's directories](../node-deletes.md) | A directory is marked before its names are used. |
| [`up --restore` left out content](../restore-drops-caches.md) | It refuses while a directory would go unused. |
| [Revoked credentials came back](../revocations-after-overrule.md) | Cache nodes tell the schedulers. |
| [A builder kept its last cluster's members](../builder-keeps-old-members.md) | Its mark names the cluster. |
| [Commands under sudo locked a node out](../root-takes-nodes-files.md) | Root keeps a file's owner. |
| [A step of the installation failed](../install-step.md) | It opened a private file as another user. |
| [`--local` hung](../local-hangs.md) | It waited for an operator. |
| [`up` after a revocation](../up-after-revocation.md) | It issued void credentials. |
| [`revoke` voided nothing after a loss of all disks](../revoking-again.md) | A generation holds the time. |
| [A new signing key locked its admin out](../revocations-under-a-new-key.md) | A revocation names its key. |
| [A moved member stayed at its old address](../moved-members.md) | A move makes no new revision. |
| [A killed `restore` blocked its repeat](../killed-restore.md) | It never marked the directory. |
| [`update-files` could undo a renewal](../update-undoes-a-renewal.md) | Edits lock the file. |
| [An interrupted `up --restore` could not be repeated](../interrupted-restore.md) | A file records that it has begun. |
| [Non-voters were counted as voters](../non-voters-counted.md) | One could fail a sound build, or keep a crashing one from ending. |
| [`join` on a full disk spent the token](../join-on-a-full-disk.md) | It tries a write first. |
| [A new signing key was refused after a drain](../new-key-after-a-drain.md) | `cluster init --members` carries the list over. |
| [Two commands dropped settings](../dropped-settings.md) | `add-scheduler` copies them, and `join --replace` keeps addresses. |
| [One machine's clock locked users out](../one-machines-clock.md) | A refusal also needs time that nodes have counted. |
| [After a renewal, a build uploaded keys that still worked](../build-uploads-an-earlier-key.md) | keep hashes of earlier keys |
| [A build uploaded a copy of its user's key](../build-uploads-a-copy-of-the-key.md) | what is sent is searched for the key |
| [A build can upload a key that the client does not recognise](../keys-that-go-unseen.md) | open |
| [Schedulers and cache nodes were ready while they refused every connection](../ready-without-descriptors.md) | only the gateway had the check |
| [A cluster with the same addresses collected another's pinned content](../same-addresses-other-cluster.md) | A directory remembers its ledgers through a change of key, and only a restore hands it over. |
| [A restore failed an accepted build that had yet to fetch](../backup-lacks-prefixes.md) | A backup holds the allowed prefixes. |
| [After a restore, a large build succeeded without the output of a step that it needed](../restore-trusts-stamps.md) | A restore takes no hit for stamped. |
| [A restored cluster with non-voters does not get ready](../restored-non-voters-hang.md) | open |
| [A drain that still waits undoes a later `undrain`](../waiting-drain-undoes-undrain.md) | open |
