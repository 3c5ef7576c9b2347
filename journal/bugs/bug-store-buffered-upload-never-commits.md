# A segment was uploaded for ever if the store took over 10 s to answer

**Found by** a model that wrote none of the code.

**Symptom.** Behind a proxy that forwards 1 MiB/s before it answers, `sealed_height` stayed 0 after a file of 35,000 payments, although the bucket had every segment.

**Cause.** The connection's read timeout of 10 s also bounded the time from the last byte of an upload to the response, whatever the size.

**Fix.** Uploads use connections without a read timeout. The write timeout of 10 s remains, and the call's timeout of 10 s plus 4 s per MiB bounds the wait for the response.

**Test.** `the_idle_timeout_does_not_apply_while_a_proxy_forwards_an_upload`. It sends a `PutPayload` as the S3 client does: a first fix passed with a `Vec` but failed on real nodes, since `HttpRequestBody::is_empty` of `object_store` 0.14.3 is inverted for a `PutPayload`. Two further tests check that a request to a hung store still ends.

**Cost.** A store that accepts a whole segment of 64 MiB and then hangs is detected after up to 266 s instead of 10 s. Uploads have a connection pool of their own.
