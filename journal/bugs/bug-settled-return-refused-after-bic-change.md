# A settled return got 400 after its debtor agent had left the directory

**Found by** a model that wrote none of the code.

**Symptom.** The unchanged resending of a pacs.004 was refused, with its whole message. So were a recall and its refusal, after either bank had replaced its BIC.

**Cause.** The gateway resolved the agents by today's directory before it looked for an earlier sending.

**Fix.** A follow-up whose agents do not resolve is looked up under its own id. It refuses the message only if it is no resending.

**Test.** `a_resent_follow_up_keeps_its_status_after_either_bic_has_left_the_directory` in `crates/payments/tests/rule/messages`, and `a_resent_return_keeps_its_status_after_its_debtor_agent_has_left_the_directory` in `crates/cli/tests/gateway`.

**Cost.** One lookup before such a refusal.
