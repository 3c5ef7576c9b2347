# `--report /dev/stdout` destroyed the log to which standard output was appended

**Found by** a model that wrote none of the code.

**Symptom.** After `pay-file --report /dev/stdout >> payments.log`, the log had only the new report.

**Cause.** `replace_file` followed `/dev/stdout` to a regular file, and renamed a new one over it. `statement --out` and `--receipt` use that function too.

**Fix.** The file of standard output or standard error is written through a duplicate of that descriptor. So is that of any other inherited descriptor, whether the path is `/dev/fd/N`, `/proc/PID/fd/N` or a symbolic link to one. The file of a descriptor that is read-only or not inherited is appended to.
The first fix recognized only the prefixes `/dev/fd` and `/proc/self/fd`, and reopened the file, so the caller's next write overwrote the report.

**Tests.** `report_to_standard_output_keeps_the_content_of_a_redirected_file`, `report_to_an_inherited_descriptor_shares_its_file_and_offset` and `file_of_a_descriptor_is_appended_to`.

**Cost.** Such a write is not atomic.
