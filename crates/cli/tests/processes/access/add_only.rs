//! A certificate that may only add records destroys nothing, by any route.

use bytes::Bytes;
use rightlink_gateway::proto;
use rightlink_wire::{Condition, Conditional, FailureKind, Op, Outcome, Write};

use super::intruder::{Intruder, failure};
use super::{issue, start_of};
use crate::support::{Cluster, key, run};

const PERMISSION_DENIED: u8 = 7;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_add_only_role_stores_and_repeats_its_records_and_changes_no_other() {
    let cluster = Cluster::up(1, "--secure");
    let scanner = issue(&cluster, "gate", "scanner:17+add-only");
    let own_proxy = issue(&cluster, "depot", "proxy:17+add-only --host 127.0.0.1");
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "office", "proxy+erase --host 127.0.0.1"))).await;
    let (node, admin) = (cluster.local.address(0), cluster.client().await);
    for (who, at) in [(&scanner, &node[..]), (&scanner, proxy.address()), (&own_proxy, &node[..])] {
        let caller = Intruder::new(&cluster, 0, Some(who)).calling(at);
        let (mut line, key) = (caller.connect().unwrap(), key(17));
        let mut call = |write| line.call(&Op::Write { id: None, write }).unwrap();
        let put = |value: &'static str| Write::Put { key: key.clone(), value: value.into() };
        for _ in 0..2 {
            assert_eq!(call(put("scanned")).outcome, Outcome::Written);
        }
        let entry = admin.lookup(key.clone()).await.unwrap().unwrap();
        let conditional = |value: Option<&'static str>, condition| {
            Write::Conditional(Conditional::new(key.clone(), value.map(Bytes::from), condition))
        };
        let current = Some(Condition::Revision(entry.revision));
        for write in [
            put("other"),
            conditional(Some("other"), None),
            conditional(Some("other"), current),
            conditional(None, None),
            conditional(None, current),
            conditional(None, Some(Condition::AddsOnly)),
            Write::Delete { key: key.clone() },
            Write::Clear { from: start_of(17), to: Some(start_of(18)) },
        ] {
            assert_eq!(failure(&call(write.clone())), Some(FailureKind::Denied), "{write:?}");
        }
        // A delete of a key that has no record reaches the feed, and so removes what a backup still has under that key.
        for condition in [Condition::Absent, Condition::AddsOnly] {
            let vacant = [&key[..], b"vacant"].concat().into();
            let delete = Write::Conditional(Conditional::new(vacant, None, Some(condition)));
            assert_eq!(failure(&call(delete)), Some(FailureKind::Denied), "{condition:?}");
        }
        assert_eq!(call(conditional(Some("other"), Some(Condition::Absent))).outcome, Outcome::Kept);
        let web = caller.connect_to_web().await.unwrap();
        let deadline = web.deadline(&key).await;
        let overwrite =
            proto::PutRequest { key: key.clone(), value: "other".into(), deadline, ..Default::default() };
        assert_eq!(web.call("Put", &overwrite).await.unwrap().0, PERMISSION_DENIED);
        assert_eq!(admin.lookup(key.clone()).await.unwrap(), Some(entry));
    }
    let import = |input| run(&mut cluster.command(&format!("import --tls {}", scanner.display())), input);
    for _ in 0..2 {
        import("17,2027-01-01T08:00:00Z,P,scanned\n").succeeds();
    }
    import("17,2027-01-01T08:00:00Z,P,other\n").fails(3, "add-only");
}
