# A file that could not be opened counted as a good copy

**How it showed.** A node whose files gave EIO when opened stayed `synced`, served nothing, and confirmed writes of those blobs.

**Cause.** Only a missing file or a failed read dropped a copy. A write ignored the error, and then found the blob in the index.

**Fix.** Any error but a shortage of descriptors or memory drops the copy, and repair replaces it. A shortage fails the write. A copy that could not be read is never written off or deleted: if no peer has the blob, it is tried again until it reads. `TestACopyThatCannotBeOpenedIsNoCopy` shows it.

**Cost.** Writing a large blob that is held reads its first 2 MiB. A node with an unreadable only copy is not `synced` until the blob is written again or expires.
