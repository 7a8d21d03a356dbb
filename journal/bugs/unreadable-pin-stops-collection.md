# A pinned directory that the bucket cannot read stops collection

Open. Found by a tester of the core. Release 0.8 took such an object for gone, and went on.

**How it shows.** The server lists the only copy of a pinned directory, and fails each read of it. Nothing is collected any more. `pins` and `status` name the pin, and nothing is lost.

**Cause.** Unreadable is not gone, and nobody can say what lies below that directory. So the horizon stays at the pin's last renewal, and a bucket is collected only up to one horizon.

**No fix has been tried.** Folders that began after that renewal could go, but a cache node would have to be told a range to spare.

**Test.** `TestAPinnedDirectoryThatCannotBeReadHoldsUpNoLaterContent` is expected to fail.
