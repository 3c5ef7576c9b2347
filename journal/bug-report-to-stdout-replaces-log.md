# `--report /dev/stdout` destroyed the log to which standard output was appended

**Found by** a model that wrote none of the code.

**Symptom.** After `pay-file --report /dev/stdout >> payments.log`, the log had only the new report.

**Cause.** `replace_file` followed `/dev/stdout` to a regular file, and renamed a new one over it. `statement --out` and `--receipt` use that function too.

**Fix.** The file of standard output or standard error is written through a duplicate of that descriptor. Another one under `/dev/fd` is appended to.

**Tests.** `report_to_standard_output_keeps_the_content_of_a_redirected_file` and `file_of_a_descriptor_is_appended_to`.

**Cost.** Such a write is not atomic.
