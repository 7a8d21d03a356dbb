# A build can upload a key that the client does not recognise

Open. Found by a tester of [the search for keys](build-uploads-a-copy-of-the-key.md).

**How it shows.** A source holds the user's key in compressed or encoded form, or an earlier key that 0.8 or the user has replaced while it was valid. It is uploaded, and every user can read it.

**Cause.** The client searches what it sends for the text of the keys that it knows.

**No fix has been tried.** Unpacking some formats would leave the others, and nothing on the machine names a key that was replaced unseen.

**Test.** `TestNoKeyIsUploadedThatIsCompressed` is expected to fail.
