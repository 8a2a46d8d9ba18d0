# Bug 389: a proxy hid behind another, and a flood folded others' entries

**Found by** an independent test of the guards.

**How it showed.** A depot's proxy emptied its depot through a hub, and the trail said "ann via hub". A scanner's 2,500 range deletes through a proxy folded the only entries of two other callers.

**Cause.** Each proxy overwrote the name of the one before it. The trail folded by the last proxy's name alone, since a proxy can invent the others.

**Fix.** `via` holds the whole way, and an entry covers a retry only if that came the same way. The trail follows a flood down these names for as long as one of them has 16 KiB of entries, and folds only there (`cluster/audit/fold.rs`).
A shelf for each caller would have let a stolen proxy make any number of summaries. No encoding changed.

**Cost.** A range delete that changes its proxy has an entry for each way. A machine of `ddb46317` still folds by the proxy, and its summaries spread. Some hundreds of callers that flood together still look like one proxy that invents names.
Each certificate that has been folded keeps one summary for each kind of act for good, since that is the last record of what it did.

**Tests.** `each_delete_through_a_chain_of_proxies_is_listed_with_all_of_them` and `floods_through_a_proxy_fold_no_entry_of_its_other_callers_on_any_machine`.
