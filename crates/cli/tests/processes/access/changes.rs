//! The change feed, counts, exports and lookups by parcel keep to a role's depots, at a machine and through a proxy.

use super::issue;
use crate::support::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_role_follows_counts_and_exports_only_what_it_may_scan() {
    let cluster = Cluster::up(1, "--secure");
    let (scanner, reader) = (issue(&cluster, "gate", "scanner:17"), issue(&cluster, "planner", "reader"));
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "office", "proxy --host 127.0.0.1"))).await;
    cluster.run("put 17/2027-01-01T08:00:00Z/A scanned").succeeds();
    cluster.run("set parcel-index on").succeeds();
    for (route, address) in [&cluster.local.address(0)[..], proxy.address()].into_iter().enumerate() {
        let changes = |who: &std::path::Path, to: u32| {
            let cursor = cluster.dir().join(format!("cursor-{route}-{to}"));
            let (cursor, who) = (cursor.display(), who.display());
            cluster.run(&format!(
                "changes --from 17 --to {to} --cursor {cursor} --tls {who} --cluster {address}"
            ))
        };
        assert!(changes(&scanner, 18).succeeds().contains("scanned"));
        changes(&scanner, 19).fails(3, "leaves its depots");
        assert!(changes(&reader, 19).succeeds().contains("scanned"));
        let find = |who: &std::path::Path| {
            cluster.run(&format!("where A --tls {} --cluster {address}", who.display()))
        };
        assert!(find(&reader).succeeds().contains("scanned"));
        find(&scanner).fails(3, "reads every depot");
        for command in ["count", "scan --csv"] {
            let run = |who: &std::path::Path, depots: &str| {
                cluster.run(&format!(
                    "{command} --since 2027-01-01 {depots} --tls {} --cluster {address}",
                    who.display()
                ))
            };
            assert_eq!(run(&scanner, "--depots 17").succeeds(), run(&reader, "").succeeds());
            assert!(run(&reader, "").succeeds().contains('1'));
            run(&scanner, "--depots 17-18").fails(3, "leaves its depots");
        }
    }
}
