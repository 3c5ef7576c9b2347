# A parse error printed a secret key

**Found by** a model that wrote none of the code.

**Symptom.** A key file that was passed as a configuration, genesis file, descriptor or proposal appeared on standard error.

**Cause.** The TOML library quotes the offending line.

**Fix.** One function parses these files. Its error has the line number and the field, but not the line, and omits a message that quotes a secret key.

**Tests.** `key_file_in_place_of_a_toml_file_is_not_printed`.

**Cost.** Errors show no excerpt.
