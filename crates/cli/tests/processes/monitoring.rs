//! What a cluster shows of itself over HTTP and in its logs. Some tests need Prometheus, Chromium or jq installed.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rightlink_client::ScanKey;
use rightlink_local::{PortLease, Signal, lease_ports};
use serde_json::Value;

use crate::support::{BINARY, Cluster, Load, eventually, fetch, key, rightlink, run, until};

const SHIPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Killed when the test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn status_of(address: &str, path: &str) -> Option<u16> {
    fetch(address, path).map(|(status, _)| status)
}

fn json(address: &str, path: &str) -> Option<Value> {
    serde_json::from_str(&fetch(address, path)?.1).ok()
}

/// Over all the machines.
fn metric(cluster: &Cluster, series: &str) -> f64 {
    let of_one = |address: &String| {
        let (_, page) = fetch(address, "/metrics").filter(|(status, _)| *status == 200)?;
        page.lines().find_map(|line| line.strip_prefix(series)?.trim().parse::<f64>().ok())
    };
    cluster.local.addresses().iter().filter_map(of_one).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_is_live_from_its_start_and_ready_only_while_its_groups_serve() {
    let cluster = Cluster::waiting(3);
    let first = &cluster.local.address(0);
    let becomes = async |live, ready| {
        let health = || ["/livez", "/readyz"].map(|path| status_of(first, path));
        until(&format!("they are {live} and {ready}"), || health() == [Some(live), Some(ready)]).await;
    };
    becomes(200, 503).await;
    cluster.run("init").succeeds();
    becomes(200, 200).await;
    cluster.local.kill(&[1, 2]).unwrap();
    becomes(200, 503).await;
    assert!(fetch(first, "/metrics").unwrap().1.contains("\nrightlink_ready 0"));
    cluster.local_command("up").succeeds();
    becomes(200, 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_count_what_a_client_did() {
    let cluster = Cluster::up(1, "--leaf-records 8");
    let client = cluster.client().await;
    for _ in 0..40 {
        client.put(key(17), "belt 4").await.unwrap();
    }
    for _ in 0..25 {
        client.get(key(17)).await.unwrap();
    }
    // A slow machine is asked twice.
    let asked =
        |kind| metric(&cluster, &format!("rightlink_request_duration_seconds_count{{kind=\"{kind}\"}}"));
    until("all are counted", || asked("write") >= 40.0 && asked("lookup") >= 25.0).await;
    assert_eq!(asked("scan"), 0.0);
    eventually("the busiest depot is shown", async || {
        client.get(key(17)).await.unwrap();
        let is_measured = fetch(&cluster.local.addresses()[0], "/metrics")?
            .1
            .contains("rightlink_depot_load{depot=\"17\"}");
        (is_measured && cluster.status()["busiest_depots"][0]["depot"] == 17).then_some(())
    })
    .await;
    until("splits are counted", || metric(&cluster, "rightlink_leaf_splits_total") >= 4.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_are_found_stale_while_leaves_move_and_none_once_they_rest() {
    let cluster = Cluster::up(6, "--leaf-records 8 --cache-mb 32");
    let load = Load::start(&cluster, 8, 4).await;
    eventually("a copy is stale", async || {
        cluster.move_leaf_apart(&key(1)).await;
        (metric(&cluster, "rightlink_copies_stale_total") > 0.0).then_some(())
    })
    .await;
    load.finish().await;
    let picture = || json(&cluster.local.address(0), "/console/picture").unwrap_or_default();
    until("copies are compared, and agree", || {
        let counters = &picture()["rates"]["counters"];
        counters["copies_compared"].as_f64() > Some(0.0) && counters["copies_stale"] == 0.0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_shows_heat_and_paths_and_outlasts_a_frozen_machine() {
    let cluster = Cluster::up(3, "");
    let (client, first) = (cluster.client().await, &cluster.local.address(0));
    let picture = || json(first, "/console/picture").unwrap_or_default();
    eventually("old keys of depot 17 are hot, and nothing else is", async || {
        client.get(ScanKey::new(17, 5, "1Z9").encode()).await.unwrap();
        let heat = picture()["heat"].as_array()?.clone();
        assert!(heat.iter().all(|place| place[0] == 17 && place[1] == 6), "{heat:?}");
        heat.first().cloned()
    })
    .await;

    let path = eventually("a key is found", async || json(first, "/console/path?key=17")).await;
    assert_eq!(path["path"].as_array().unwrap().last().unwrap()["group"], path["group"]);
    assert_eq!(status_of(first, "/console/path?key=17/belt"), Some(400));

    cluster.run("set repair-after 7m").succeeds();
    cluster.run("put 17/5/1Z9 scanned").succeeds();
    cluster.run(&format!("backup {}", cluster.dir().join("backup").display())).succeeds();
    until("a machine's release, disk and record, the backup and the setting are shown", || {
        let upkeep = &picture()["upkeep"];
        let figures = &upkeep["nodes"][2]["figures"];
        figures["release"] == env!("CARGO_PKG_VERSION")
            && figures["records"] == 1
            && figures["free_bytes"].is_u64()
            && upkeep["backup_age_ms"].is_u64()
            && upkeep["acts"][0][3] == "repair-after 7m"
    })
    .await;

    cluster.local.signal(2, Signal::Pause);
    until("the frozen machine is shown", || {
        let picture = picture();
        picture["machines"][2]["state"] == "down" && picture["groups"][1]["state"] == "weak"
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_no_replica_can_read_are_reported_everywhere_with_a_command_that_frees_them() {
    let cluster = Cluster::up(1, "");
    let address = &cluster.local.address(0);
    let folders = fs::read_dir(cluster.local.data_dir(0)).unwrap();
    let pages =
        folders.map(|folder| folder.unwrap().path().join("pages")).find(|path| path.exists()).unwrap();
    let marker = b"a value to be damaged";
    let find_marker = || fs::read(&pages).unwrap().windows(marker.len()).position(|bytes| bytes == marker);
    cluster.client().await.put(key(17), &marker[..]).await.unwrap();
    until("the leaf is on disk", || find_marker().is_some()).await;
    let checkpoints = cluster.counter("checkpoints");
    cluster.run("set repair-after 1h").succeeds();
    until("the log no longer holds the put", || cluster.counter("checkpoints") > checkpoints).await;
    cluster.local_command("down").succeeds();
    let file = File::options().write(true).open(&pages).unwrap();
    file.write_all_at(b"x", find_marker().unwrap() as u64).unwrap();
    cluster.local_command("up").succeeds();

    let is_blocked = || metric(&cluster, "rightlink_cluster_keys_blocked") == 1.0;
    assert_ne!(cluster.run("scan --timeout 2s").code, Some(0));
    until("the metrics say so", is_blocked).await;
    assert_eq!(json(address, "/console/picture").unwrap()["keys_blocked"], true);
    let first_command = OnceCell::new();
    until("status has no more commands to give", || {
        let status = cluster.run("status").stdout;
        let command = status.split('`').find_map(|words| words.strip_prefix("rightlink delete"));
        command.inspect(|flags| _ = rightlink(&format!("delete {flags} --timeout 2s")));
        command.inspect(|flags| _ = first_command.set(format!("delete {flags}")));
        status.contains("All is well.")
    })
    .await;
    assert_eq!(cluster.run("scan").succeeds(), "");
    until("the metrics say so too", || !is_blocked()).await;

    // The same command, from the shell's history or from a second operator, must spare what has been restored since.
    cluster.run("put hello world").succeeds();
    let again = rightlink(first_command.get().unwrap());
    assert_eq!(cluster.run("get hello").succeeds().trim(), "world");
    again.fails(3, "Nothing was changed");
}

/// Returns when it serves.
async fn lone_node(dir: &Path, log: Stdio) -> (Running, PortLease, String) {
    let port = lease_ports(1).unwrap();
    let address = format!("127.0.0.1:{}", port.base());
    let mut node = Command::new(BINARY);
    node.args(["node", "--log-json", "--listen", &address, "--dir"]).arg(dir.join("data"));
    let node = Running(node.stderr(log).spawn().unwrap());
    until("it is live", || status_of(&address, "/livez") == Some(200)).await;
    rightlink(&format!("init --cluster {address} --timeout 60s")).succeeds();
    (node, port, address)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_nobody_reads_does_not_stop_the_machine() {
    let (dir, (_reader, mut log)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    log.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&log).unwrap()]).unwrap();
    let (_node, _port, address) = lone_node(dir.path(), log.into()).await;
    rightlink(&format!("put 17/1/1Z9 belt --cluster {address} --timeout 60s")).succeeds();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_json_log_tells_of_elections_in_fields() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("log");
    let (_node, _port, address) = lone_node(dir.path(), File::create(&log).unwrap().into()).await;

    let is_election = |line: &str| {
        let entry: Value = serde_json::from_str(line).unwrap();
        assert!(entry["timestamp"].is_string() && entry["level"].is_string(), "{line}");
        entry["event"] == "leader" && entry["group"] == 1 && entry["leader"] == address
    };
    let whole_lines =
        || fs::read_to_string(&log).unwrap().rsplit_once('\n').unwrap_or_default().0.to_string();
    until("an election is logged", || whole_lines().lines().any(is_election)).await;
}

/// Returns the dashboard's queries, with its variables filled in as Grafana would.
fn dashboard_queries() -> Vec<String> {
    let dashboard: Value = fs::read_to_string(format!("{SHIPPED}/grafana.json")).unwrap().parse().unwrap();
    let panels = dashboard["panels"].as_array().filter(|panels| !panels.is_empty()).unwrap();
    let targets = panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let filled_in = |query: &str| query.replace("$job", "rightlink").replace("$__rate_interval", "1m");
    targets.map(|target| filled_in(target["expr"].as_str().unwrap())).collect()
}

/// With the shipped configuration, rules and dashboard. Only the addresses and the intervals are changed.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs prometheus and promtool"]
async fn prometheus_finds_the_machines_and_alerts_while_they_are_dead() {
    let (cluster, port) = (Cluster::up(3, "--secure"), lease_ports(1).unwrap());
    let (first, address) = (&cluster.local.address(0), &format!("127.0.0.1:{}", port.base()));
    let certs = cluster.dir().join("certs");
    rightlink(&format!("cert issue prometheus --role reader --dir {}", certs.display())).succeeds();
    cluster.run(&format!("backup {}", cluster.dir().join("backup").display())).succeeds();
    let config = fs::read_to_string(format!("{SHIPPED}/prometheus.yml")).unwrap();
    let config = config.replace("10.0.0.1:7400", first).replace("10.0.0.2:7400", &cluster.local.address(1));
    let config = config.replace(": 10s", ": 2s").replace("- alerts.yml", &format!("- {SHIPPED}/alerts.yml"));
    let proxy_tls = format!("cert issue proxy --role proxy:1 --host 127.0.0.1 --dir {}", certs.display());
    let proxy = cluster.proxy(0, Some(Path::new(rightlink(&proxy_tls).succeeds().trim()))).await;
    let (machines, proxies) = config.split_at(config.find("  # - job_name").unwrap());
    let proxies = proxies.replace("# ", "").replace(r#"10.17.0.2:7400", "10.17.0.3:7400"#, proxy.address());
    let config = format!("{machines}{proxies}");
    fs::write(certs.join("prometheus.yml"), config).unwrap();
    let promtool =
        |args: [&str; 3]| run(Command::new("promtool").current_dir(&certs).args(args), "").succeeds();
    promtool(["check", "config", "prometheus.yml"]);
    promtool(["test", "rules", &format!("{SHIPPED}/alerts.test.yml")]);

    let mut prometheus = Command::new("prometheus");
    prometheus.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        "--web.listen-address",
        address,
    ]);
    let _prometheus = Running(prometheus.current_dir(&certs).stderr(Stdio::null()).spawn().unwrap());
    let query = |expression: &str| {
        let escaped: String = expression.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let answer = json(address, &format!("/api/v1/query?query={escaped}")).unwrap_or_default();
        answer["data"]["result"].as_array().cloned().unwrap_or_default()
    };
    let firing = |alert: &str| query(&format!("ALERTS{{alertname=~'Rightlink{alert}',alertstate='firing'}}"));

    let load = Load::start(&cluster, 2, 2).await;
    until("it scrapes three and the proxy", || query("count(up == 1) == 4").len() == 1).await;
    until("it knows the p99 of writes", || {
        !query("rightlink:request_duration_seconds:p99{kind='write'} > 0").is_empty()
    })
    .await;
    for expression in dashboard_queries() {
        let has_a_number = || query(&expression).iter().any(|series| series["value"][1] != "NaN");
        until(&format!("the dashboard has a number for {expression}"), has_a_number).await;
    }
    load.finish().await;
    assert_eq!(firing("(MachineDown|RangeRefused|GroupSilent)"), Vec::<Value>::new());

    cluster.local.kill(&[1, 2]).unwrap();
    until("both are missed", || firing("MachineDown").len() == 2 && !firing("RangeRefused").is_empty()).await;
    assert!(firing("MachineDown").iter().all(|alert| alert["metric"]["instance"] != *first));
    cluster.local_command("up").succeeds();
    until("the alerts end", || firing("(MachineDown|RangeRefused)").is_empty()).await;

    // The proxy still answers Prometheus, which must not hide that the cluster is dead.
    cluster.local.kill(&[0, 1, 2]).unwrap();
    let is_raised = |alert: &str| !query(&format!("ALERTS{{alertname='Rightlink{alert}'}}")).is_empty();
    until("two pages are on their way", || is_raised("AllDown") && is_raised("ProxyCutOff")).await;

    // A rule that names a series which no machine has would never fire.
    let rules = fs::read_to_string(format!("{SHIPPED}/alerts.yml")).unwrap();
    for name in
        rules.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| word.starts_with("rightlink_"))
    {
        assert!(!query(&format!("last_over_time({name}[10m])")).is_empty(), "{name}");
    }
}

#[tokio::test]
#[ignore = "needs jq"]
async fn the_documented_wait_of_an_upgrade_ends_only_when_every_machine_is_up() {
    let guide = fs::read_to_string(format!("{SHIPPED}/../docs/operations.md")).unwrap();
    let (_, wait) = guide.split_once("until rightlink status").unwrap();
    let (condition, _) = wait.split_once("; do").unwrap();
    let cluster = Cluster::up(3, "");
    let would_end = || {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{BINARY} status{condition}")]);
        run(shell.env("RIGHTLINK_CLUSTER", cluster.local.addresses().join(",")), "").code == Some(0)
    };
    until("the wait ends", would_end).await;
    cluster.local.kill(&[0]).unwrap();
    assert!(!would_end());
    cluster.local.kill(&[1, 2]).unwrap();
    assert!(!would_end());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium"]
async fn a_browser_shows_a_busy_cluster_and_then_its_outage() {
    let cluster = Cluster::up(3, "--leaf-records 8");
    let shows = async |phrases: &[&str]| {
        // The page pauses for 100 ms between pictures, and the browser's clock stops while it waits for one.
        let mut browser = Command::new("chromium");
        browser.args([
            "--headless",
            "--no-sandbox",
            "--no-proxy-server",
            "--virtual-time-budget=350",
            "--dump-dom",
        ]);
        browser.arg("--disable-background-networking").arg("--enable-logging=stderr");
        browser.arg(format!("--user-data-dir={}", cluster.dir().join("browser").display()));
        browser.arg(format!("http://{}/#key=2/now", cluster.local.address(0)));
        until(&format!("the page has {phrases:?}"), || {
            let ran = run(&mut browser, "");
            assert!(
                !ran.stderr.contains("Uncaught") && !ran.stderr.contains("Content Security Policy"),
                "{ran:#?}"
            );
            phrases.iter().all(|phrase| ran.stdout.contains(phrase))
        })
        .await;
    };
    let load = Load::start(&cluster, 2, 2).await;
    cluster.run("delete --from <i>a --to <i>b --yes").succeeds();
    shows(&[
        "&lt;i&gt;a..&lt;i&gt;b",
        concat!("3 on ", env!("CARGO_PKG_VERSION")),
        "None reported",
        "All is well",
        "3 of 3 up",
        "6 of 6 serving",
        "the busiest depots: ",
        "the slowest kind",
        ">Root<",
        ">Leaf<",
    ])
    .await;
    load.finish().await;
    cluster.local.kill(&[1, 2]).unwrap();
    shows(&["Some keys are refused", "1 of 3 up", "refused in group", "Bring back", "card down"]).await;
}

/// A rolling update does not ask the disruption budget.
#[test]
fn the_statefulset_leaves_restarts_to_evictions() {
    let manifest = std::fs::read_to_string("../../deploy/kubernetes.yml").unwrap();
    assert!(manifest.contains("\n  updateStrategy: { type: OnDelete }\n"));
}
