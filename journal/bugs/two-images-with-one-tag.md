# `put oci:` took the first of two images with one tag

**Found by.** A tester of the clients' fixes. No release had it.

**How it showed.** A layout with `alpine:latest` and `gcc:latest` gave the first, with exit 0.

**Cause.** [An earlier fix](oci-sound-images-refused.md) took equal tags for forms of one image.

**Fix.** Forms must each name a platform, and have one repository. `TestTwoImagesWithOneTagAreRefused` shows it.

**Cost.** None.
