# Bug 408: `finalize` overlooks callers that it shuts out

Status: fixed.

**Found by** two independent tests of upgrades.

**How it showed.** After a rolling restart, `finalize` went ahead seconds after a caller without the cluster's id had been served. `upgrade status` never listed such callers. A proxy of the earlier release was not listed either. It went on serving over its open connections, and failed at the next restart of the machines, long after the upgrade.

**Cause.** A machine keeps its list of callers in memory, and did not say since when. A proxy's format was checked only by the proxy, when it connected.

**Fix.** A machine in format 7 that has run for under ten minutes lists the callers that it may have forgotten. `upgrade status` asks for the same list as `finalize`. A proxy states its format in its greeting. One that polls for revocations without having done so is old: it is listed before `finalize`, and its polls are refused afterwards. A proxy passes nothing on once its polls have failed for five seconds, so no connection has to be found and closed.

**Not chosen.** Machines could state an old format to proxies, so that old ones went on working. But an old proxy drops the fields that it does not know, and with them the guard against late writes.

**Cost.** Finalizing within ten minutes of a restart in format 7, or of stopping an old proxy, takes `--shut-out-callers`. `upgrade status` waits for the proxies' reports, as `finalize` does.

**Tests.** `format_7_serves_callers_without_the_id_and_finalize_names_them_before_it_shuts_them_out`, and the last stage of `tools/release/rolling-upgrade`.
