//! Two clusters meet at one address, as when a host moves from one to the other. Neither may touch the other.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rightlink_client::{Binding, Client, Error, Options};
use rightlink_protocol::admin::AdminRequest;

use crate::support::{BINARY, Cluster, fetch_with, key, rightlink, until};

/// A machine that listens where one of a cluster used to, and has no seeds or data of that cluster.
struct Successor {
    address: String,
    process: Child,
}

impl Successor {
    async fn of(cluster: &Cluster, node: usize) -> Successor {
        // With a seed, though only itself under another name, it does not follow the calls of the old cluster.
        let address = cluster.local.address(node);
        let (_, port) = address.rsplit_once(':').unwrap();
        Successor::joining(cluster, node, &format!("localhost:{port}")).await
    }

    async fn joining(cluster: &Cluster, node: usize, seed: &str) -> Successor {
        cluster.local.kill(&[node]).unwrap();
        let (address, dir) = (cluster.local.address(node), cluster.dir().join(format!("successor-{node}")));
        fs::create_dir(&dir).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["node", "--listen", &address, "--join", seed, "--cache-mb", "8", "--dir"]);
        let process = command.arg(dir).stderr(Stdio::null()).spawn().unwrap();
        let successor = Successor { process, address };
        until("it waits", || successor.run("status").stderr.contains("in no cluster yet")).await;
        successor
    }

    fn run(&self, words: &str) -> crate::support::Ran {
        rightlink(&format!("{words} --cluster {}", self.address))
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// A new cluster would say that the old one's keys are absent, and keep the puts that it gets to itself.
#[tokio::test]
async fn init_founds_no_cluster_on_a_spare_of_one_that_is_down() {
    let old = Cluster::up(3, "");
    old.local.kill(&[0, 1, 2]).unwrap();
    let seed = old.local.address(0);
    let spare = Successor::joining(&old, 1, &seed).await;
    // This one's only seed answers, and is in no cluster.
    let further = Successor::joining(&old, 2, &spare.address).await;
    for (machine, seed) in [(&spare, &seed), (&further, &spare.address)] {
        machine.run("init").fails(3, &format!("the --join of {} names {seed}", machine.address));
    }
    for machine in [&spare, &further] {
        machine.run("status").fails(3, "in no cluster yet");
    }

    old.local.start(&[0]).unwrap();
    until("the spare has joined", || spare.run("init").stderr.contains("is already in cluster")).await;
}

#[tokio::test]
async fn init_founds_no_cluster_on_a_spare_whose_only_seed_has_lost_its_disk() {
    let old = Cluster::up(3, "");
    old.local.kill(&[0, 1, 2]).unwrap();
    let seed = Successor::joining(&old, 0, &old.local.address(0)).await;
    let spare = Successor::joining(&old, 1, &seed.address).await;
    spare.run("init").fails(3, "is not among the founders");
    spare.run("status").fails(3, "in no cluster yet");
}

#[tokio::test]
async fn status_says_when_another_cluster_has_taken_an_address() {
    let old = Cluster::up(3, "");
    let new = Successor::of(&old, 0).await;
    new.run("init --timeout 60s").succeeds();
    let theirs = new.run("status --json").json()["cluster"].as_str().unwrap().to_owned();

    let said = rightlink(&format!("status --cluster {} --timeout 60s", old.local.address(1))).succeeds();
    assert!(
        said.contains(&format!("A machine of another cluster, {theirs}, answers at {}.", new.address)),
        "{said}"
    );
    assert!(!said.contains("DOWN") && !said.contains("No answer"), "{said}");
}

#[tokio::test]
async fn commands_keep_to_their_cluster() {
    let old = Cluster::up(3, "");
    let id = old.status()["cluster"].as_str().unwrap().to_owned();
    let new = Successor::of(&old, 0).await;
    new.run(&format!("init --cluster-id {id}")).fails(2, "draws an id of its own");
    new.run("init --timeout 60s").succeeds();
    let before = new.run("status --json").json();

    // The old roster still lists the address, and both clusters call the machine there their first.
    let survivor = old.local.address(1);
    let through_survivor = |words: &str| rightlink(&format!("{words} --cluster {survivor} --timeout 60s"));
    assert_eq!(through_survivor("status --json").json()["nodes_up"], 2);
    through_survivor("set repair-after 77m").succeeds();

    let mixed = format!("--cluster {},{survivor} --timeout 60s", new.address);
    for words in
        ["put 1/1/a v", "scan", "status", "check", "set repair-after 5s", "bench --rate 10 --duration 1s"]
    {
        rightlink(&format!("{words} {mixed}")).fails(2, "are in different clusters");
        new.run(&format!("{words} --cluster-id {id} --timeout 1s")).fails(3, &format!(", not {id}"));
    }
    through_survivor(&format!("vouch {}", new.address)).fails(2, "are in different clusters");
    rightlink(&format!("put 1/1/a v {mixed} --cluster-id {id}")).succeeds();
    assert_eq!(through_survivor("get 1/1/a").succeeds().trim(), "v");
    let whole = format!("{id}@{},{survivor}", new.address);
    assert_eq!(rightlink(&format!("get 1/1/a --cluster {whole} --timeout 60s")).succeeds(), "v\n");
    old.client_of(std::slice::from_ref(&whole)).await.put(key(1), "v").await.unwrap();
    rightlink(&format!("scan --cluster {whole} --cluster-id 0123456789abcdef"))
        .fails(2, "two clusters are named");
    new.run("status --cluster-id 12").fails(2, "16 hexadecimal digits");

    // The console of the old cluster asks the same address, and an HTTP caller may name its cluster too.
    let ask =
        |address: &str| fetch_with(address, "/console/picture", &[("rightlink-cluster-id", &id)]).unwrap();
    assert_eq!(ask(&new.address).0, 412);
    let (status, picture) = ask(&survivor);
    let picture: serde_json::Value = serde_json::from_str(&picture).unwrap();
    assert_eq!((status, &picture["machines"][0]["state"]), (200, &"down".into()));

    let after = new.run("status --json").json();
    assert_eq!((&after["repair_after_ms"], &after["records"]), (&before["repair_after_ms"], &0.into()));
}

#[tokio::test]
async fn a_client_does_not_follow_a_waiting_machine_into_another_cluster() {
    let old = Cluster::up(1, "");
    let client = old.client().await;
    client.put(key(1), "old").await.unwrap();
    let (binding, client) = (client.binding().clone(), client.with_timeout(Duration::from_secs(1)));

    let new = Successor::of(&old, 0).await;
    // This leaves a connection open, which was greeted while the machine was in no cluster.
    assert!(client.get(key(1)).await.unwrap_err().reason().contains("waiting to join"));
    new.run("init --timeout 60s").succeeds();
    let refusal = client.with_timeout(Duration::from_secs(3)).get(key(1)).await.unwrap_err();
    assert!(refusal.reason().contains("this machine is in cluster"), "{refusal}");
    assert!(matches!(client.put(key(1), "astray").await, Err(Error::Refused { .. })));
    assert!(matches!(client.admin(&new.address, AdminRequest::Status).await, Err(Error::Refused { .. })));

    let cluster = Binding::to(binding.cluster().unwrap());
    let options = Options { cluster, timeout: Duration::from_secs(1), ..Options::default() };
    let given = Client::connect(&[&new.address], options).await.unwrap();
    assert!(given.get(key(1)).await.unwrap_err().reason().contains("this machine is in cluster"));
    assert_eq!(new.run("scan").succeeds(), "");
}

/// A machine with seeds does not follow whoever calls it, so `local` must give it seeds that are still there.
#[tokio::test]
async fn a_local_node_that_lost_its_disk_returns_after_the_founders_have_gone() {
    let cluster = Cluster::up(3, "--cache-mb 8");
    let founders = cluster.local.addresses().join(" ");
    for node in 3..=6 {
        cluster.local_command(&format!("start --node {node}")).succeeds();
    }
    cluster.at_rest(7).await;
    cluster.run(&format!("drain {founders}")).succeeds();
    cluster.at_rest(4).await;
    cluster.local.kill(&[0, 1, 2, 3]).unwrap();
    fs::remove_dir_all(cluster.local.data_dir(3)).unwrap();
    cluster.local_command("start --node 3").succeeds();
    until("it is back", || cluster.status()["nodes_up"] == 4).await;
}

#[test]
fn a_machine_can_refuse_grpc_calls_that_name_no_cluster() {
    let cluster = Cluster::up(1, "");
    cluster.local_command("down").succeeds();
    let mut up = cluster.command(&format!("local up --dir {}", cluster.dir().display()));
    crate::support::run(up.env("RIGHTLINK_REQUIRE_CLUSTER_ID", "true"), "").succeeds();
    let put = |headers: &str| {
        let headers = format!("content-type: application/grpc\r\n{headers}");
        crate::browsers::send_put(&cluster.local.address(0), "POST", &headers, "1/1/a")
    };
    let response = put("");
    assert!(response.contains("rightlink-outcome: refused"), "{response}");
    assert!(response.contains("rightlink-reason: NAMES_NO_CLUSTER"), "{response}");
    assert_eq!(cluster.run("scan").succeeds(), "");
    put(&format!("rightlink-cluster-id: {}\r\n", cluster.status()["cluster"].as_str().unwrap()));
    cluster.run("get 1/1/a").succeeds();
}
