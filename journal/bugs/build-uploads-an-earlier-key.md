# After a renewal, a build uploaded keys that still worked

**How it showed.** A checkout had a copy of the credential and the key of `bazelrc --dir`. Builds were refused until a renewal, and then uploaded both.

**Found by.** A tester of [the search for keys](build-uploads-a-copy-of-the-key.md).

**Cause.** A renewal makes a new key, and the old one works until it expires. The search knew only the new one.

**Fix.** Before a renewal or `join --replace` rewrites a client's file, it adds hashes of the outgoing keys to `FILE.key-hashes`. The search finds how each key of those two types begins, and compares hashes. None is dropped, since nodes may accept a credential after its date. A key that 0.8 replaced, or that was replaced by hand, is not known.

**Rejected.** A field in the client's file, which 0.8 would refuse. Renewing with the same key, which would keep a stolen one useful for ever.

**Tests.** `TestNoFileWithAnEarlierKeyIsUploaded`.

**Cost.** One more file, of version 1, which grows by 144 bytes at each renewal. An expired key is refused too.
