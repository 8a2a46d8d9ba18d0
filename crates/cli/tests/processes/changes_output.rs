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
