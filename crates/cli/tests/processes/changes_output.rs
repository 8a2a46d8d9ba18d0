//! The lines that `changes` appends to a file.

use std::io::Write;

use crate::support::*;

#[tokio::test]
async fn a_follower_joins_no_line_to_one_that_another_writer_left_unfinished() {
    let cluster = Cluster::up(1, "");
    let (log, cursor) = (cluster.dir().join("log"), cluster.dir().join("cursor"));
    let open = || std::fs::File::options().append(true).create(true).open(&log).unwrap();
    let read = || std::fs::read_to_string(&log).unwrap();
    let words = format!("changes --cursor {}", cursor.display());
    cluster.run("put a first").succeeds();

    write!(open(), r#"{{"depot":1}}"#).unwrap();
    run(cluster.command(&words).stdout(open()), "").fails(2, "has no end");
    assert_eq!((read().as_str(), cursor.exists()), (r#"{"depot":1}"#, false));
    writeln!(open()).unwrap();

    let mut follower = cluster.command(&format!("{words} --follow"));
    let _follower = Service::start(follower.stdout(open()));
    until("it has caught up", || read().ends_with("first\n")).await;
    for (unfinished, left, key) in [("put\tz\tcut sh", "", "b"), ("a note", "a note\n", "c")] {
        let whole = read();
        write!(open(), "{unfinished}").unwrap();
        cluster.run(&format!("put {key} later")).succeeds();
        until("it has printed the put", || read().ends_with(&format!("{key}\tlater\n"))).await;
        assert_eq!(read(), format!("{whole}{left}put\t{key}\tlater\n"));
    }
}

/// Bug 780.
#[test]
fn the_cursor_passes_no_line_that_a_local_reader_over_tcp_has_not_read() {
    let cluster = Cluster::up(1, "");
    let words = format!("changes --cursor {}", cluster.dir().join("cursor").display());
    cluster.run("put a first").succeeds();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let output =
        std::os::fd::OwnedFd::from(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let (mut feed, (reader, _)) =
        (cluster.command(&words).stdout(output).spawn().unwrap(), listener.accept().unwrap());
    reader.peek(&mut [0]).unwrap();
    // This gives it the time to do wrong.
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(reader);
    feed.wait().unwrap();
    assert!(cluster.run(&words).succeeds().contains("put\ta\tfirst\n"));
}

#[test]
fn runs_that_inherit_one_descriptor_remove_an_unfinished_line_too() {
    let cluster = Cluster::up(1, "");
    let (log, cursor) = (cluster.dir().join("log"), cluster.dir().join("cursor"));
    let file = std::fs::File::create(&log).unwrap();
    let changes = || {
        let mut command = cluster.command(&format!("changes --cursor {}", cursor.display()));
        run(command.stdout(file.try_clone().unwrap()), "").succeeds();
        std::fs::read_to_string(&log).unwrap()
    };
    cluster.run("put a first").succeeds();
    let whole = changes();
    cluster.run("put b second").succeeds();
    write!(&file, "put\tb\tsec").unwrap();
    assert_eq!(changes(), format!("{whole}put\tb\tsecond\n"));
}

#[test]
fn whole_lines_that_another_program_appends_meanwhile_all_stay() {
    let cluster = Cluster::up(1, "");
    let (log, cursor) = (cluster.dir().join("log"), cluster.dir().join("cursor"));
    let open = || std::fs::File::options().append(true).create(true).open(&log).unwrap();
    let scans: String = (0..4_000).map(|time| format!("17,{time},p,{}\n", "v".repeat(1_000))).collect();
    run(&mut cluster.command("import"), &scans).succeeds();

    let mut feed = cluster.command(&format!("changes --cursor {}", cursor.display()));
    let (mut feed, mut other) = (feed.stdout(open()).spawn().unwrap(), open());
    let (line, mut appended) = (format!("put\tother\t{}\n", "w".repeat(9_000)), 0);
    while feed.try_wait().unwrap().is_none() && appended < 20_000 {
        if other.metadata().unwrap().len() > 0 {
            other.write_all(line.as_bytes()).unwrap();
            appended += 1;
        }
    }
    assert!(feed.wait().unwrap().success());
    let text = std::fs::read_to_string(&log).unwrap();
    assert_eq!(text.split_inclusive('\n').filter(|found| *found == line).count(), appended);
}
