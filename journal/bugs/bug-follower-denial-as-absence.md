# One follower made `lookup` report a settled payment as unused

**Found by** a model that wrote none of the code.

**Symptom.** The follower denied the lookup for one member, and the command printed the text of a proven absence.

**Cause.** `lookup` dropped every denied claim, without comparing it with the credential's scope.

**Fix.** A denial within the scope is an error. If other members are denied, the text claims an absence only for the credential's own.

**Tests.** `denial_within_the_scope_remains_an_error`.

**Cost.** None.
