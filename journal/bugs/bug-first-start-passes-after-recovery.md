# After a recovery, `--first-start` is accepted although a validator answers

**Found by** a model that wrote none of the code.

**Symptom.** Two of three validators began a second chain under the same chain id.

**Cause.** The survivor's proof did not verify against the launch's genesis file, which counted as no answer.

**Fix.** An unverifiable proof refuses the option, and the message names the validator. A first fix read the response's recovery header, which that call does not have.

**Test.** `first_start_option_is_refused_after_a_recovery_that_the_genesis_file_lacks` in `crates/cli/tests/change_guards/first_start.rs`.

**Cost.** A lying validator can refuse the others that option while it runs.
