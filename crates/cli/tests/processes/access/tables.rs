//! Rights by table hold for commands, gRPC and bare requests, at a machine and at a proxy.

use std::path::Path;

use prost::Message;
use rightlink_gateway::proto;
use rightlink_wire::{FailureKind, Request, Response, Scope};

use super::intruder::{Intruder, failure};
use super::{get, issue};
use crate::support::Cluster;

const OK: u8 = 0;
const INVALID_ARGUMENT: u8 = 3;
const PERMISSION_DENIED: u8 = 7;
const SCAN: &str = "3/2027-01-01T08:00:00Z/1Z9";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_application_reaches_only_its_own_keys_by_every_way_in() {
    let cluster = Cluster::up(1, "--secure");
    for words in [
        "table create loads --key bytes",
        "table create pay --key bytes",
        "put --table loads 18/truck secret",
        "put --table pay 17/truck secret",
        &format!("put {SCAN} belt"),
        "set parcel-index on",
    ] {
        cluster.run(words).succeeds();
    }
    let pay = cluster.client().await.table("pay").await.unwrap().current_table().unwrap().id();
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "proxy", "proxy --host 127.0.0.1"))).await;
    let app = issue(&cluster, "app", "app:loads/17=write,default/3=read");
    let tracker = issue(&cluster, "tracker", "where");

    for address in [&cluster.local.address(0), proxy.address()] {
        let run = |who: &Path, words: &str| {
            cluster.run(&format!("{words} --tls {} --cluster {address} --timeout 10s", who.display()))
        };
        run(&app, "put --table loads 17/truck loaded").succeeds();
        assert_eq!(run(&app, "scan --table loads --from 17/ --to 170").succeeds(), "17/truck\tloaded\n");
        assert_eq!(run(&app, &format!("get {SCAN}")).succeeds(), "belt\n");
        assert!(run(&tracker, "where 1Z9").succeeds().contains(SCAN));
        for (who, words, reason) in [
            (&app, "get --table loads 18/truck", "outside its depots"),
            (&app, "scan --table loads --from 17/", "outside its depots"),
            (&app, "delete --table loads --from 17/ --to 170 --yes", "the right `erase`"),
            (&app, "get --table pay 17/truck", "no right to that table"),
            (&app, &format!("put {SCAN} changed"), "may only read"),
            (&app, "where 1Z9", "may not look a parcel up"),
            (&app, "table drop loads --yes", "may not"),
            (&tracker, &format!("get {SCAN}"), "no right to that table"),
        ] {
            run(who, words).fails(3, reason);
        }

        let caller = Intruder::new(&cluster, 0, Some(&app)).calling(address);
        let web = caller.connect_to_web().await.unwrap();
        let get_in = async |table, key: &'static str| {
            web.call_in(table, "Get", &proto::GetRequest { key: key.into(), ..Default::default() }).await
        };
        let (status, found) = get_in("loads", "17/truck").await;
        assert_eq!(
            (status, proto::GetResponse::decode(&found[..]).unwrap().value),
            (OK, Some("loaded".into()))
        );
        assert_eq!(get_in("loads", "18/truck").await.0, PERMISSION_DENIED);
        assert_eq!(get_in("pay", "17/truck").await.0, PERMISSION_DENIED);
        let admin = Intruder::new(&cluster, 0, cluster.local.admin_dir().as_deref()).calling(address);
        let missing =
            admin.connect_to_web().await.unwrap().call_in("none", "Get", &proto::GetRequest::default()).await;
        assert_eq!(missing.0, INVALID_ARGUMENT);

        // The name in a request opens no other table's keys.
        let mut line = caller.connect().unwrap();
        for (scope, refusal) in [
            (Scope::Table("loads".to_owned().into()), FailureKind::Invalid),
            (Scope::Tree, FailureKind::Denied),
            (Scope::Default, FailureKind::Denied),
        ] {
            let request = Request { scope, ..Request::new(1, get(&pay.key(b"17/truck").into())) };
            line.write(|out| request.encode_frame(out)).unwrap();
            assert_eq!(failure(&Response::decode(line.frame().unwrap()).unwrap()), Some(refusal));
        }
    }
    assert_eq!(cluster.run("count --table loads").succeeds(), "2\n");
}
