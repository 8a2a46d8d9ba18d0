# Bug 382: two `cert` commands at once could destroy the authority's key

**Found by** an independent trial of the operator's tools.

**How it showed.** Two `cert rotate` at once left a key that no trusted certificate had. Two renewals of one name left a key that did not fit its certificate, with exit code 0.

**Cause.** The commands took no lock, shared the names of their drafts, and wrote back what they had read before the other's change.

**Fix.** `init`, `issue`, `rotate` and `retire` wait for a lock on `.lock` in the directory, and read the authority again once they have it. A `retire` that a rotation has overtaken is refused, since it would drop the key that signed everything.
The names `ca.new` and `ca-key.new` are refused, since such an identity blocked every rotation.

**Cost.** The directory must be on a file system that has locks.

**Tests.** `commands_on_one_authority_at_once_leave_keys_that_fit` and `a_command_that_another_has_overtaken_drops_no_key_from_trust` both failed without the fix.
