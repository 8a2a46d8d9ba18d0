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
