//! No answer shows a scanner a key of another depot, not even as the bound of a leaf.

use bytes::Bytes;
use rightlink_client::ScanKey;
use rightlink_gateway::proto;
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Response};

use super::intruder::Intruder;
use super::{get, issue, start_of};
use crate::support::{Cluster, Records, eventually, put_all, value_of};

fn ranges_in(response: Response) -> Vec<Fences> {
    let named = match response.outcome {
        Outcome::Located { path } => path.into_iter().map(|fact| fact.fences).collect(),
        Outcome::Failed(failure) => Vec::from_iter(failure.range),
        _ => Vec::new(),
    };
    let routed = response.route.into_iter().flat_map(|route| {
        route
            .neighbours
            .into_iter()
            .map(|(keys, _)| keys)
            .chain([route.fences])
            .filter(|keys| !keys.is_empty())
    });
    named.into_iter().chain(routed).collect()
}

/// Depot 17 is empty, so the leaf that has its keys is a neighbour's too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn routes_paths_and_refusals_end_at_a_scanners_depots() {
    let cluster = Cluster::up(3, "--secure --leaf-records 8");
    let key = |depot, parcel: u32| -> Bytes { ScanKey::new(depot, 5, format!("1Z{parcel:03}")).encode() };
    let keys = [16, 18].into_iter().flat_map(|depot| (0..50).map(move |parcel| key(depot, parcel)));
    let records: Records = keys.map(|key| (key.clone(), value_of(&key))).collect();
    put_all(&cluster.client().await, &records).await;
    let (own, depot) = (key(17, 0), Fences::new(&start_of(17), Some(&start_of(18))));
    let scanner = Intruder::new(&cluster, 0, Some(&issue(&cluster, "gate", "scanner:17")));
    let (mut line, web) = (scanner.connect().unwrap(), scanner.connect_to_web().await.unwrap());

    let ranges = ranges_in(line.call(&Op::Locate { key: own.clone() }).unwrap());
    assert!(ranges.len() >= 2 && ranges.iter().all(|range| depot.encloses(range)), "{ranges:?}");

    let words = format!("locate 16/5/1Z000 --tls {}", issue(&cluster, "door", "app:loads=read").display());
    cluster.run(&words).fails(2, "outside this certificate's rights");

    cluster.local.kill(&[1, 2]).unwrap();
    let ranges = eventually("a refusal names a range", async || {
        let response = line.call(&get(&own)).unwrap();
        matches!(response.outcome, Outcome::Failed(_))
            .then(|| ranges_in(response))
            .filter(|it| !it.is_empty())
    })
    .await;
    assert!(ranges.iter().all(|range| depot.encloses(range)), "{ranges:?}");

    let request = proto::GetRequest { key: own, ..Default::default() };
    let refusal = web.begin("Get", &request, true).await.unwrap().await.unwrap();
    let message = refusal.headers()["grpc-message"].to_str().unwrap();
    assert!(message.starts_with("refused:%2017..18:"), "{message}");
}

/// Bug 811.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_narrow_role_is_told_of_the_machines_by_a_route_that_has_none_of_its_keys() {
    let cluster = Cluster::up(3, "--secure");
    let caller = Intruder::new(&cluster, 0, Some(&issue(&cluster, "door", "app:loads=read")));
    let mut line = caller.connect().unwrap();
    eventually("a route names the machines and no keys", async || {
        let route = line.call(&Op::Locate { key: start_of(16) }).unwrap().route?;
        (route.fences.is_empty() && route.replicas.len() == 3).then_some(())
    })
    .await;
}
