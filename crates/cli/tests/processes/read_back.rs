//! What one command prints or a spreadsheet saves, the others read as the same keys.

use serde_json::{Value, json};

use crate::support::*;

fn objects(lines: String) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Bug 776.
#[test]
fn a_key_of_bytes_has_one_form_in_all_json() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create t --key bytes --atomic").succeeds();
    let feed = |words: &str, input: &str| run(&mut cluster.command(&format!("{words} --table t")), input);
    feed(
        "import",
        r#"[{"key":"-/O'Brien","value":""}, {"key":"-/\\x64","value":""}, {"key":"-/d","value":""}]"#,
    )
    .succeeds();
    feed("put --hex 2d2fff 00", "").succeeds();
    let changes = format!("changes --json --deletes --cursor {}", cluster.dir().join("cursor").display());
    let puts = objects(feed(&changes, "").succeeds());
    let doomed = Vec::from_iter(puts.iter().filter(|put| put["key"] != "-/d"));
    let steps =
        Value::from_iter(doomed.iter().map(|put| json!({"delete": put["key"], "key_hex": put["key_hex"]})));
    feed("atomic", &steps.to_string()).succeeds();
    assert_eq!(feed("scan", "").succeeds(), "\\x2d/d\t\n");
    let deletes = objects(feed(&changes, "").succeeds());
    assert!(
        deletes.iter().map(|line| &line["delete"]).eq(doomed.iter().map(|put| &put["key"])),
        "{deletes:?}"
    );
    feed("atomic", r#"[["-/a", null, null, null, "v"]]"#).fails(2, "expected a JSON object");
    feed("atomic", r#"{"delete": "-/d", "key_hex": "2d2f65"}"#).fails(2, "disagrees");
}

/// Bug 830.
#[test]
fn a_bound_of_bytes_has_that_form_too() {
    let cluster = Cluster::up(1, "");
    cluster.run("table create t --key bytes").succeeds();
    let range = json!({"from": "-a", "to": "\u{fffd}", "from_hex": "2d61", "to_hex": "ff"});
    let opened = cluster.run(r"snapshot --table t --from \x2da --to \xff --json").json();
    assert_eq!(opened["keys"], range);
    let mut listed = cluster.run("snapshot list --json").json()["keys"].take();
    listed.as_object_mut().unwrap().remove("table");
    assert_eq!(listed, range);
}

#[test]
fn an_export_of_a_table_goes_into_the_default_one_only_if_that_is_named() {
    let cluster = Cluster::up(1, "");
    let import = |words: &str| run(&mut cluster.command(words), r#"{"key":"hello","value":"world"}"#);
    import("import").succeeds();
    cluster.run("delete hello").succeeds();
    cluster.run("table create t --key bytes").succeeds();
    import("import").fails(2, "--table");
    assert_eq!(cluster.run("count").succeeds(), "0\n");
    import("import --table default").succeeds();
    run(&mut cluster.command("import"), &cluster.run("scan --json").succeeds()).succeeds();
    cluster.run("put 4/1798761600/a x").fails(2, "counts microseconds");
}

/// Bug 777.
#[test]
fn where_reads_a_saved_list_and_fails_only_for_its_bad_ids() {
    let cluster = Cluster::up(1, "");
    for words in ["put 17/1/A first", "put 17/2/B second", "set parcel-index on"] {
        cluster.run(words).succeeds();
    }
    let list = format!("\u{feff}A \r{}\r\"B\"\rC\r", "x".repeat(2000));
    let ran = run(&mut cluster.command("where --file -"), &list).fails(2, "the limit is");
    assert_eq!(ran.stdout, cluster.run("scan").succeeds());
    assert!(ran.stderr.contains("1 had no scans. The first is `C`"), "{ran:?}");
}
