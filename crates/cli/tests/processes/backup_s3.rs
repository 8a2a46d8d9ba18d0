//! A backup in a real store that speaks S3's protocol, which the test starts on loopback.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use bytes::Bytes;
use rightlink_local::lease_ports;
use tempfile::TempDir;

use crate::backup::{SMALL_NODES, fill, scans};
use crate::backup_links::change;
use crate::support::bucket::MockBucket;
use crate::support::*;

const IDENTITIES: &str = r#"{"identities": [
    {"name": "test", "credentials": [{"accessKey": "test", "secretKey": "test-secret"}], "actions": ["Admin", "Read", "List", "Write"]}
]}"#;

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SeaweedFS, whose program is `weed`. `./test --all` runs it"]
async fn a_shared_encrypted_backup_in_a_bucket_is_continued_pruned_and_restored() {
    let (scratch, ports) = (TempDir::new().unwrap(), lease_ports(8).unwrap());
    let (dir, port) = (scratch.path().display(), |n: u16| ports.base() + n);
    fs::write(scratch.path().join("identities"), IDENTITIES).unwrap();
    fs::write(scratch.path().join("key"), "5e".repeat(32)).unwrap();
    let roles = ["master", "volume", "filer", "s3"].into_iter().zip((0..).step_by(2));
    let listeners =
        roles.map(|(role, n)| format!("-{role}.port={} -{role}.port.grpc={} ", port(n), port(n + 1)));
    let flags = format!(
        "server -ip=127.0.0.1 -dir={dir} -s3 -s3.config={dir}/identities -s3.port.iceberg=0 -master.telemetry=false \
         -master.volumeSizeLimitMB=64 -volume.max=100 -filer.localSocket={dir}/filer -s3.localSocket={dir}/s3 {}",
        String::from_iter(listeners)
    );
    let mut weed = Command::new("weed");
    weed.args(flags.split_whitespace())
        .current_dir(scratch.path())
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let _server = Server(weed.spawn().expect("`weed` is installed"));
    // A bucket is a folder of the filer's.
    let make_bucket =
        || ureq::post(format!("http://127.0.0.1:{}/buckets/scans/", port(4))).send_empty().is_ok();
    until("the bucket is made", make_bucket).await;
    until("the store answers", || fetch(&format!("127.0.0.1:{}", port(6)), "/status").is_some()).await;

    let (cluster, mut records) = (Cluster::up(1, SMALL_NODES), scans(1_000));
    let run_as = |secret: &str, words: &str| {
        let mut command = cluster.command(&format!("{words} --key-file {dir}/key"));
        let endpoint = format!("http://127.0.0.1:{}", port(6));
        let settings = [
            ("ENDPOINT", &*endpoint),
            ("ALLOW_HTTP", "true"),
            ("ACCESS_KEY_ID", "test"),
            ("SECRET_ACCESS_KEY", secret),
        ];
        run(
            command
                .envs(settings.map(|(name, value)| (format!("AWS_{name}"), value)))
                .env("NO_PROXY", "127.0.0.1"),
            "",
        )
    };
    let run = |words: &str| run_as("test-secret", words);
    let back_up = || {
        [1, 2].map(|share| {
            run(&format!("backup s3://scans/site/one --incremental --share {share}/2")).succeeds()
        })
    };
    fill(&cluster, &records).await;
    run("restore s3://scans/site/one").fails(2, "holds no backup");
    run_as("wrong", "backup s3://scans/site/one").fails(2, "403");
    back_up();
    run("backup s3://scans/site").fails(2, "already holds `one`");
    let client = cluster.client().await;
    change(&client, &mut records, 1).await;
    back_up();
    let (time, then) = (humantime::format_rfc3339_nanos(SystemTime::now()), records.clone());
    change(&client, &mut records, 2).await;
    back_up();
    assert!(
        run(&format!("backup s3://scans/site/one --prune-before {time}"))
            .succeeds()
            .contains("Pruned 2 links")
    );
    for (flags, expected) in [(format!("--at {time}"), then), (String::new(), records)] {
        client.clear(Bytes::new(), None).await.unwrap();
        run(&format!("restore s3://scans/site/one {flags}")).succeeds();
        assert_holds_exactly(&cluster, &expected).await;
    }
}

#[tokio::test]
async fn a_backup_of_many_increments_is_restored_from_a_bucket() {
    let (bucket, source, target) = (MockBucket::start(), Cluster::up(1, ""), Cluster::up(1, ""));
    let client = source.client().await;
    for _ in 0..140 {
        client.put(key(1), "scanned").await.unwrap();
        run(&mut bucket.admit("job", source.command("backup --incremental s3://scans/north")), "").succeeds();
    }
    let _restore =
        Service::start(bucket.admit("job", target.command("restore s3://scans/north")).stdout(Stdio::null()));
    let records = source.run("scan").succeeds();
    until("all is restored", || target.run("scan").stdout == records).await;
}

#[tokio::test]
async fn a_follower_says_which_request_it_is_waiting_for() {
    let (bucket, cluster) = (MockBucket::start(), Cluster::up(1, ""));
    let _trap = bucket.trap("PUT .part", crate::support::bucket::Fault::Status(503), usize::MAX);
    let mut job =
        crate::backup::Job::of(bucket.admit("job", cluster.command("backup --follow s3://scans/north")));
    job.says("It has been writing s3://scans/north/").await;
}
