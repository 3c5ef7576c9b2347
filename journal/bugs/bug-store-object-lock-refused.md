# A bucket with a default Object Lock retention could not be used

**Found by** a model that wrote none of the code.

**Symptom.** `store init` exited with 1 against a server that answers 400 to a `PUT` without a checksum, as Amazon's does for such a bucket.

**Cause.** The client sent neither `Content-MD5` nor an `x-amz-checksum-*` header.

**Fix.** Each `PUT` has `x-amz-checksum-sha256`.

**Test.** `an_upload_has_the_checksum_that_object_lock_requires`. Amazon's service itself was not run.

**Cost.** The service must accept that header. The signature already needs the digest.
