# Bug 405: an update of the StatefulSet stopped a second machine

Status: fixed.

**Found by** an independent review of the design, with Kubernetes's own controller.

**How it showed.** With one pod not ready, a change of the template deleted another.

**Cause.** Under the policy `Parallel`, a rolling update looks only at the pods that it has updated, and never asks the disruption budget.

**Fix.** The strategy is `OnDelete`, and the file's head gives a loop of evictions, which do ask the budget. An update now takes that step. CI checks only the setting, and the controller was run by hand.

**Test.** `the_statefulset_leaves_restarts_to_evictions`.
