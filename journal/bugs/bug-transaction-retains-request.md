# A small transaction kept its whole request allocated

Found by reading, by a model that wrote none of the code.

**Symptom.** A transaction of 200 bytes in a request of 128 KiB kept that request in memory until it was sealed, and was charged 712 bytes.

**Cause.** The transaction was a slice of the request's buffer.

**Fix.** It is copied when it is decoded.

**Test.** `transaction_does_not_keep_its_request_allocated`.

**Cost.** One copy of each submitted transaction.
