//! A caller must name its cluster, except at a trial.

use std::path::PathBuf;

use rightlink_client::{Client, Credentials, Error, Options};

use crate::support::{BINARY, Cluster, PATIENCE, Ran, Service, key, rightlink, run};

const FORM: &str = "ID@HOST:PORT";

fn run_at(cluster: &Cluster, address: &str, words: &str) -> Ran {
    let tls = cluster.local.admin_dir().unwrap();
    rightlink(&format!("{words} --cluster {address} --tls {} --timeout 60s", tls.display()))
}

fn proxy_certificate(cluster: &Cluster) -> PathBuf {
    let dir = cluster.local.authority_dir();
    cluster
        .run(&format!("cert issue proxy --role proxy --host 127.0.0.1 --dir {}", dir.display()))
        .succeeds()
        .trim()
        .into()
}

#[tokio::test]
async fn on_loopback_only_the_nodes_of_local_up_serve_a_caller_that_names_no_cluster() {
    let cluster = Cluster::up(1, "");
    let (id, node, proxy) =
        (cluster.id(), cluster.local.address(0), cluster.proxy(0, None).await.address().to_owned());
    let by_default = |words: String| {
        let mut command = std::process::Command::new(BINARY);
        command.args(words.split(' ')).env_remove("RIGHTLINK_TRIAL");
        command
    };
    cluster.local.kill(&[0]).unwrap();
    run(&mut by_default(format!("local up --dir {}", cluster.dir().display())), "").succeeds();
    rightlink(&format!("put k v --cluster {node} --timeout 60s")).succeeds();

    cluster.local.kill(&[0]).unwrap();
    let (dir, watermarks) = (cluster.local.data_dir(0), cluster.local.watermark_dir(0));
    let _services = [
        format!("node --listen {node} --dir {} --watermark-dir {}", dir.display(), watermarks.display()),
        format!("proxy --listen {proxy} --cluster {id}@{node}"),
    ]
    .map(|words| Service::start(&mut by_default(words)));
    for address in [node, proxy] {
        assert_eq!(rightlink(&format!("get k --cluster {id}@{address} --timeout 60s")).succeeds(), "v\n");
        rightlink(&format!("get k --cluster {address} --timeout 60s")).fails(3, FORM);
    }
}

#[test]
fn without_the_id_a_command_can_only_look_at_the_cluster() {
    let cluster = Cluster::up(3, "--secure");
    let (id, hosts, first) = (cluster.id(), cluster.local.addresses().join(","), cluster.local.address(0));
    let whole = format!("{id}@{hosts}");
    run_at(&cluster, &whole, "put 1/1/a kept").succeeds();
    let backup = format!("backup {}/backup", cluster.dir().display());
    let [saved, lines] = ["saved", "lines"].map(|name| format!("{}/{name}", cluster.dir().display()));
    run_at(&cluster, &whole, &format!("backup {saved}")).succeeds();
    std::fs::write(&lines, "1,1,a,astray\n").unwrap();
    for words in [
        "get 1/1/a",
        "scan",
        "locate 1/1/a",
        "put 1/1/a astray",
        "delete 1/1/a",
        "delete --from 1 --to 2 --yes",
        "expire --depot 1 --before 2020-01-01T00:00:00Z",
        "set retention 1d --depots 1 --yes",
        "set repair-after 1s",
        "hold moves 1h",
        "check",
        &backup,
        &format!("restore {saved}"),
        &format!("import {lines}"),
        &format!("drain {first}"),
        &format!("vouch {first}"),
        &format!("remains {first} --discard --groups 1"),
        "cert revoke gate --force",
        "bench --rate 10 --duration 1s",
    ] {
        // With several addresses, a command hears the id before it sends its first request.
        for address in [&first, &hosts] {
            let said = run_at(&cluster, address, words).fails(3, FORM).stderr;
            assert!(!said.contains(&id.to_string()), "{words}: {said}");
        }
    }
    assert_eq!(run_at(&cluster, &hosts, "status --json").json()["cluster"], id.to_string());
    assert_eq!(run_at(&cluster, &whole, "get 1/1/a").succeeds(), "kept\n");
    run_at(&cluster, &whole, &format!("drain 0123456789abcdef@{first}")).fails(2, "two clusters are named");
}

#[tokio::test]
async fn a_client_names_no_id_that_it_has_only_heard() {
    let cluster = Cluster::up(1, "--secure");
    let proxy = cluster.proxy(0, Some(&proxy_certificate(&cluster))).await;
    let tls = Credentials::load(&cluster.local.admin_dir().unwrap()).ok();
    let options = Options { tls, timeout: PATIENCE, ..Options::default() };
    // The clients share one binding, so all but the first have heard the id when they connect.
    for address in [&cluster.local.address(0), proxy.address(), &cluster.local.address(0)] {
        let client = Client::connect(&[address], options.clone()).await.unwrap();
        let refusal = client.put(key(1), "astray").await.unwrap_err();
        assert!(matches!(&refusal, Error::Refused { reason, .. } if reason.contains(FORM)), "{refusal}");
    }
    assert_eq!(run_at(&cluster, &format!("{}@{}", cluster.id(), proxy.address()), "scan").succeeds(), "");
}
