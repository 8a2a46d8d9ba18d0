//! No answer shows a scanner a key of another depot, not even as the bound of a leaf.

use bytes::Bytes;
use rightlink_client::ScanKey;
use rightlink_gateway::proto;
use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Request, Response};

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

/// Bugs 803 and 811.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scanner_is_told_of_the_machines_and_of_no_range_beside_its_own() {
    let cluster = Cluster::up(3, "--secure --leaf-records 8");
    let key = |depot, parcel: u32| -> Bytes { ScanKey::new(depot, 5, format!("1Z{parcel:03}")).encode() };
    let keys = (16..=18).flat_map(|depot| (0..50).map(move |parcel| key(depot, parcel)));
    put_all(&cluster.client().await, &keys.map(|key| (key.clone(), value_of(&key))).collect()).await;
    let line_of = |dir: &std::path::Path| Intruder::new(&cluster, 0, Some(dir)).connect().unwrap();
    let mut lines =
        [cluster.local.admin_dir().unwrap(), issue(&cluster, "gate", "scanner:17")].map(|dir| line_of(&dir));
    let mut ask = |who: usize, op| {
        let request = Request { wants_neighbours: true, ..Request::new(1, op) };
        lines[who].write(|out| request.encode_frame(out)).unwrap();
        Response::decode(lines[who].frame().unwrap()).unwrap()
    };
    let depot = Fences::new(&start_of(17), Some(&start_of(18)));
    let shown = eventually("a route has neighbours outside the depot", async || {
        let group = ask(0, get(&key(17, 25))).route?.group;
        cluster.run(&format!("move 16/5/1Z025 --to {}", if group.0 == 1 { 2 } else { 1 }));
        let [before, shown, after] = [0, 1, 0].map(|who| ask(who, get(&key(17, 25))));
        let has_others =
            |it: Response| it.route.is_some_and(|it| it.neighbours.iter().any(|it| !depot.encloses(&it.0)));
        (has_others(before) && has_others(after)).then(|| ranges_in(shown)).filter(|it| !it.is_empty())
    })
    .await;
    assert!(shown.iter().all(|range| depot.encloses(range)), "{shown:?}");

    let route = ask(1, Op::Locate { key: key(16, 0) }).route.expect("it names the machines");
    assert!(route.fences.is_empty() && route.neighbours.is_empty() && route.replicas.len() == 3, "{route:?}");
}
