//! Bad input gets a clear error, crashes nothing and changes nothing.

use std::io::{Read, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};

use rightlink_local::lease_ports;
use rightlink_wire::{FailureKind, Op, Outcome, Write};

use crate::support::*;

/// Runs `misuse` against a cluster with one record, and then expects the same processes and the same data.
fn harmlessly(misuse: impl FnOnce(&Cluster)) {
    let cluster = Cluster::up(3, "");
    cluster.run("put 1/1/P kept").succeeds();
    let state = || ([0, 1, 2].map(|node| cluster.local.pid(node)), cluster.run("scan").succeeds());
    let before = state();
    misuse(&cluster);
    assert_eq!(state(), before);
    cluster.check();
}

#[test]
fn malformed_arguments_are_explained_before_any_machine_is_asked() {
    for (words, complaint) in [
        ("put 17/5 v", "DEPOT/TIME/PARCEL"),
        ("get 1 --hex", "not hexadecimal"),
        ("set retention 30d --yes", "--depots"),
        ("set retention off --depots 3", "every depot"),
        ("get 17/5/", "DEPOT/TIME/PARCEL"),
        ("get x/5/P", "not a depot"),
        ("delete 4294967296/5/P", "not a depot"),
        ("get 17/noon/P", "not a time"),
        ("scan --from 17/1969-01-01T00:00:00Z", "1970"),
        ("scan --limit many", "--limit"),
        ("expire --depot 1", "--before"),
        ("set repair-after soon", "such as"),
        ("set colour blue", "colour"),
        ("status --timeout 0s", "above zero"),
        ("status", "RIGHTLINK_CLUSTER"),
        ("status --cluster nowhere", "HOST:PORT"),
        ("import /no/such/file --cluster localhost:1", "cannot read"),
        ("local up --nodes 0", "--nodes"),
        ("local up --dir /no/such/dir --base-port 65535", "65535"),
        ("local down --dir /no/such/dir", "no local cluster"),
        ("node --dir /no/such/dir --listen nowhere", "--listen"),
    ] {
        assert_eq!(rightlink(words).fails(2, complaint).stdout, "");
    }
}

#[test]
fn oversized_records_are_rejected_by_the_program_and_by_the_machine() {
    harmlessly(|cluster| {
        cluster.run(&format!("put 1/2/P {}", "v".repeat(65_537))).fails(2, "limit is 65536");
        cluster.run(&format!("put 1/2/{} v", "P".repeat(1_013))).fails(2, "limit is 1024");
        let mut connection = RawConnection::open(&cluster.local.address(0));
        for (key_bytes, value_bytes) in [(1_025, 1), (1, 65_537)] {
            let write = Write::Put { key: vec![1; key_bytes].into(), value: vec![1; value_bytes].into() };
            let outcome = connection.call(Op::Write { id: None, write }).outcome;
            assert!(matches!(&outcome, Outcome::Failed(f) if f.kind == FailureKind::Invalid), "{outcome:?}");
        }

        let (largest_key, largest_value) = (format!("1/2/{}", "P".repeat(1_012)), "v".repeat(65_536));
        cluster.run(&format!("put {largest_key} {largest_value}")).succeeds();
        assert_eq!(cluster.run(&format!("get {largest_key}")).succeeds().trim_end(), largest_value);
        cluster.run(&format!("delete {largest_key}")).succeeds();
    });
}

#[test]
fn one_bad_line_imports_nothing() {
    harmlessly(|cluster| {
        let good = r#"{"depot":1,"micros":1,"parcel":"P","value":"changed"}"#;
        let json = format!("{good}\n{good}\n{{\"depot\":-1}}\n");
        run(&mut cluster.command("import"), &json).fails(2, "line 3:");
        let csv = "1,1,P,changed\n".repeat(5_000) + "1,noon,P,v\n";
        run(&mut cluster.command("import"), &csv).fails(2, "line 5001:").fails(2, "Nothing was imported");
    });
}

#[test]
fn garbage_on_a_socket_ends_only_that_connection() {
    harmlessly(|cluster| {
        let address = cluster.local.address(0);
        let mut bystander = RawConnection::open(&address);
        let samples: [&[u8]; 4] =
            [b"GET / HTTP/1.1\r\n\r\n", &[0xff; 64], b"\0\0\0\x03\xff\xff\xff", b"\0\0\x10\0cut"];
        for garbage in samples {
            for mut stream in [TcpStream::connect(&address).unwrap(), RawConnection::open(&address).stream] {
                stream.set_read_timeout(Some(PATIENCE)).and_then(|()| stream.write_all(garbage)).unwrap();
                let _ = stream.shutdown(Shutdown::Write);
                let ending = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
                assert!(matches!(ending, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{ending:?}");
            }
        }
        let outcome = bystander.call(Op::Admin(vec![0xff; 9].into())).outcome;
        assert!(matches!(&outcome, Outcome::Failed(f) if f.kind == FailureKind::Invalid), "{outcome:?}");
    });
}

#[test]
fn a_node_takes_neither_a_port_nor_a_directory_that_is_in_use() {
    harmlessly(|cluster| {
        let (fresh, spare) = (cluster.dir().join("fresh"), cluster.local.address(3));
        let (taken, locked) = (cluster.local.address(0), cluster.local.data_dir(0));
        rightlink(&format!("node --dir {} --listen {taken}", fresh.display())).fails(2, "already in use");
        assert!(!fresh.exists());
        rightlink(&format!("node --dir {} --listen {spare}", locked.display())).fails(2, "locked");
        cluster.local_command("up --nodes 5").fails(2, "other settings");
    });
}

#[test]
fn a_directory_of_another_cluster_is_left_as_it_is() {
    harmlessly(|cluster| {
        // A cluster of one, on the spare port.
        let (dir, address) = (cluster.dir().join("other"), cluster.local.address(3));
        let (other, port) = (dir.display(), cluster.local.settings().base_port + 3);
        let up = || rightlink(&format!("local up --dir {other} --nodes 1 --base-port {port}")).succeeds();
        let then_down = |words: &str| {
            let ran = rightlink(&format!("{words} --cluster {address} --timeout 60s"));
            rightlink(&format!("local down --dir {other}")).succeeds();
            ran.succeeds()
        };
        up();
        then_down("put 2/2/P theirs");
        let ours = cluster.local.address(0);
        rightlink(&format!("node --dir {other}/node-0 --listen {address} --join {ours}"))
            .fails(2, "another cluster");
        up();
        assert_eq!(then_down("get 2/2/P"), "theirs\n");
        assert_eq!(cluster.status()["nodes"].as_array().unwrap().len(), 3);
    });
}

#[test]
fn a_local_cluster_that_cannot_start_leaves_nothing_behind() {
    let (temp, ports) = (tempfile::tempdir().unwrap(), lease_ports(3).unwrap());
    let _squatter = TcpListener::bind(("127.0.0.1", ports.base() + 2)).unwrap();
    let dir = temp.path().join("cluster");
    let up = format!("local up --dir {} --nodes 3 --base-port {}", dir.display(), ports.base());
    rightlink(&up).fails(2, "in use");
    assert!(!dir.exists());
}

#[test]
fn a_local_cluster_that_fails_to_start_removes_no_file_that_it_did_not_make() {
    for theirs in ["watermarks/node-0/log", "cluster/node-7.log"] {
        let (scratch, ports) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(3).unwrap());
        let theirs = scratch.path().join(theirs);
        std::fs::create_dir_all(theirs.parent().unwrap())
            .and_then(|()| std::fs::write(&theirs, "kept"))
            .unwrap();
        let words = format!("local up --dir cluster --watermark-dir watermarks --base-port {}", ports.base());
        let mut command = std::process::Command::new(BINARY);
        command.args(words.split(' ')).current_dir(scratch.path()).env("RIGHTLINK_CACHE_MB", "no number");
        run(&mut command, "").fails(3, "No node was left running");
        assert!(theirs.exists(), "{}", theirs.display());
    }
}

#[test]
fn a_bad_line_at_the_end_of_a_long_pipe_imports_nothing() {
    let cluster = Cluster::up(1, "");
    let rows =
        r#"seq -f "17,%.0f,P,$(printf %060000d 0)" 1798761600000001 1798761600004600; echo 17,noon,P,v"#;
    let mut shell = std::process::Command::new("sh");
    let mut writer = shell.args(["-c", rows]).stdout(std::process::Stdio::piped()).spawn().unwrap();
    let output = cluster.command("import").stdin(writer.stdout.take().unwrap()).output().unwrap();
    writer.wait().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("line 4601") && said.contains("Nothing was imported"), "{said}");
    assert_eq!(cluster.run("scan --limit 1").succeeds(), "");
}
