//! A node's settings, from flags, variables and a file; and completions.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::support::*;

/// Every address here is malformed, so the node stops at once, and its complaint shows which one it was given.
fn node(file: &str, variables: &[(&str, &str)], flags: &[&str]) -> Ran {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("node.toml"), file).unwrap();
    let mut command = Command::new(BINARY);
    command.current_dir(dir.path()).env("RIGHTLINK_CONFIG", "node.toml").envs(variables.iter().copied());
    run(command.arg("node").args(flags), "")
}

#[test]
fn a_retention_is_confirmed_and_audited_as_it_was_typed() {
    let cluster = Cluster::up(1, "");
    for span in ["120d", "48h", "1y"] {
        let ran = cluster.run(&format!("set retention {span} --depots 1-200 --yes"));
        assert!(ran.stderr.contains(&format!("retention is now {span} for depots 1-200")), "{ran:?}");
        assert!(cluster.run("audit").succeeds().contains(&format!("retention {span} --depots 1-200")));
    }
}

#[test]
fn a_flag_overrides_a_variable_which_overrides_the_file() {
    let (file, variable) = ("dir = 'd'\nlisten = 'from-file'", [("RIGHTLINK_LISTEN", "from-variable")]);
    node(file, &[], &[]).fails(2, "`from-file`");
    node(file, &variable, &[]).fails(2, "`from-variable`");
    node(file, &variable, &["--listen", "from-flag"]).fails(2, "`from-flag`");

    let file = "dir = 'd'\nlisten = '127.0.0.1:1'\njoin = ['127.0.0.1:2', 'second-in-list']";
    node(file, &[], &[]).fails(2, "`second-in-list`");
    node(file, &[], &["--join", "127.0.0.1:2,from-flag"]).fails(2, "`from-flag`");
}

#[test]
fn a_switch_in_the_file_can_be_on_or_off() {
    let file = |on| format!("dir = 'd'\nlisten = '192.0.2.1:7400'\ninsecure = {on}");
    node(&file(false), &[], &[]).fails(2, "--insecure");
    node(&file(true), &[("RIGHTLINK_INSECURE", "false")], &[]).fails(2, "--insecure");
    // It got as far as trying to listen at an address that is reserved for examples.
    node(&file(true), &[], &[]).fails(1, "could not listen on `192.0.2.1:7400`");
}

#[test]
fn a_mistake_in_the_file_is_named_and_never_ignored() {
    for (line, complaint) in [
        ("cache_mb = 64", "`cache_mb` is not a setting"),
        ("cache-mb = 0", "invalid value '0'"),
        ("cache-mb = 1.5", "cannot be a float"),
        ("insecure = 'no'", "must be true or false"),
        ("zone = a", "line 3"),
    ] {
        node(&format!("dir = 'd'\nlisten = 'x'\n{line}"), &[], &[]).fails(2, complaint).fails(2, "node.toml");
    }
    node("dir = 'd'", &[], &[]).fails(2, "--listen");
    node("", &[], &["--config", "absent.toml"]).fails(2, "absent.toml: No such file");
}

#[test]
fn a_value_from_a_template_is_read_as_it_was_meant_or_refused() {
    // A node that has accepted every value gets as far as finding that this address is not on loopback.
    let (file, accepted) = ("dir = 'd'\nlisten = '192.0.2.1:7400'", "can be reached from other machines");
    for (variable, value, complaint) in [
        ("RIGHTLINK_LISTEN", " 192.0.2.1:7400\r", accepted),
        ("RIGHTLINK_ADVERTISE", "", accepted),
        ("RIGHTLINK_CACHE_MB", "", accepted),
        ("RIGHTLINK_CLUSTER_ID", "0123456789abcdef\n", accepted),
        ("RIGHTLINK_LOG", "verbose", "RIGHTLINK_LOG cannot be"),
        ("RIGHTLINK_LOG", "1", "RIGHTLINK_LOG cannot be"),
        ("RIGHTLINK_IO_THREADS", "two", "RIGHTLINK_IO_THREADS cannot be"),
        ("RIGHTLINK_ADVERTISE", "${HOST}:7400", "cannot be used for --advertise"),
        ("RIGHTLINK_JOIN", "http://localhost:7400", "is not an address"),
        ("RIGHTLINK_JOIN", "@127.0.0.1:7400", "does not begin with an id"),
        ("RIGHTLINK_CONSOLE_HOSTS", "a, https://b/", "`https://b/` cannot be used"),
        ("RIGHTLINK_DIR", "~/data", "write the path in full"),
        ("RIGHTLINK_WATERMARK_DIR", "marks\r", "write the path in full"),
    ] {
        node(file, &[(variable, value)], &[]).fails(2, complaint);
    }
    node(file, &[], &["--cluster", "127.0.0.1:7400"]).fails(2, "with --join, and not with --cluster");
}

#[test]
fn an_empty_variable_cancels_no_line_of_the_file() {
    for (line, variable, complaint) in [
        ("tls = 'no-such-directory'", "RIGHTLINK_TLS", "no-such-directory"),
        ("cluster-id = 'from-file'", "RIGHTLINK_CLUSTER_ID", "`from-file` is not an id"),
        ("advertise = 'from-file'", "RIGHTLINK_ADVERTISE", "`from-file`"),
    ] {
        let file = format!("dir = 'd'\nlisten = '192.0.2.1:7400'\n{line}");
        for empty in ["", " \r"] {
            node(&file, &[(variable, empty)], &[]).fails(2, complaint);
        }
    }
}

#[test]
fn a_misspelt_variable_is_named_and_those_of_other_programs_are_left_alone() {
    let file = "dir = 'd'\nlisten = '192.0.2.1:7400'";
    for (slip, meant) in [
        ("RIGHTLINK_ZONES", "RIGHTLINK_ZONE"),
        ("RIGHTLINK_WATERMARKDIR", "RIGHTLINK_WATERMARK_DIR"),
        ("RIGHTLINK_TSL", "RIGHTLINK_TLS"),
        ("RIGHTLINK_CACHE", "RIGHTLINK_CACHE_MB"),
        ("rightlink_cluster-id", "RIGHTLINK_CLUSTER_ID"),
        ("RIGHTLINK_IO_THREAD", "RIGHTLINK_IO_THREADS"),
    ] {
        node(file, &[(slip, "1")], &[]).fails(2, &format!("{slip} is not a setting. Did you mean {meant}?"));
    }
    // Kubernetes sets the first three for services that are named after the program.
    let others = ["RIGHTLINK_PORT", "RIGHTLINK_SERVICE_HOST", "RIGHTLINK_CLUSTER_PORT", "RIGHTLINK_VERSION"];
    node(file, &others.map(|name| (name, "1")), &[]).fails(2, "can be reached from other machines");
}

#[tokio::test]
async fn an_empty_level_of_the_log_hides_nothing() {
    let cluster = Cluster::up(1, "");
    cluster.local_command("down").succeeds();
    fs::remove_file(cluster.local.log_path(0)).unwrap();
    let mut up = cluster.command(&format!("local up --dir {}", cluster.dir().display()));
    run(up.env("RIGHTLINK_LOG", ""), "").succeeds();
    until("it has logged", || cluster.local.end_of_log(0, 100).contains("running in a cluster")).await;
}

#[test]
fn bash_completes_commands_and_flags() {
    let complete = |words: &str| {
        let script = format!(
            "source <({BINARY} completions bash); COMP_WORDS=(rightlink {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
             _rightlink rightlink \"${{COMP_WORDS[-1]}}\" \"${{COMP_WORDS[-2]}}\"; echo \"${{COMPREPLY[@]}}\""
        );
        run(Command::new("bash").args(["-c", &script]), "").succeeds()
    };
    assert_eq!(complete("rest"), "restore\n");
    assert_eq!(complete("node --conf"), "--config\n");
}

#[test]
fn a_proxy_takes_the_settings_of_its_sample_file() {
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/proxy.toml");
    // Without a certificate, it gets as far as finding that the sample's address is not on loopback.
    rightlink(&format!("proxy --config {sample} --tls= --cluster-id 0123456789abcdef"))
        .fails(2, "10.17.0.2:7400 can be reached from other machines");
}

/// The service manager never restarts after exit code 2, and the clock may be set right a moment later.
#[test]
fn a_certificate_that_the_clock_refuses_is_no_bad_input_to_a_service() {
    use rightlink_access::{Authority, Identity, Role};
    let dir = tempfile::tempdir().unwrap();
    let (authority, machine) =
        (Authority::create(dir.path()).unwrap(), Identity { name: "m".into(), role: Role::Machine });
    let tls = authority.issue(&machine, &["127.0.0.1".into()], std::time::Duration::ZERO).unwrap();
    // Certificates count in whole seconds.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    for service in [format!("node --dir {}/d", dir.path().display()), "proxy --cluster 127.0.0.1:2".into()] {
        rightlink(&format!("{service} --listen 127.0.0.1:1 --tls {}", tls.display())).fails(1, "not valid");
    }
}

/// A device may fail one read and serve the next.
#[test]
fn a_read_that_fails_at_a_start_is_no_bad_input_to_a_service() {
    use rightlink_access::{Authority, Identity, Role};
    if Command::new("strace").arg("-V").output().is_err() {
        return eprintln!("skipped: strace is not installed");
    }
    let (dir, ports) = (tempfile::tempdir().unwrap(), rightlink_local::lease_ports(1).unwrap());
    let root = dir.path().canonicalize().unwrap();
    let machine = Identity { name: "m".into(), role: Role::Machine };
    let life = std::time::Duration::from_secs(3600);
    let tls = Authority::create(&root).unwrap().issue(&machine, &["127.0.0.1".into()], life).unwrap();
    let [config, data, watermarks] = ["settings.toml", "data", "watermarks"].map(|name| root.join(name));
    fs::write(&config, format!("listen = '127.0.0.1:{}'\ntls = '{}'", ports.base(), tls.display())).unwrap();
    [&data, &watermarks].into_iter().for_each(|dir| fs::create_dir(dir).unwrap());
    let node = format!("node --dir {} --watermark-dir {}", data.display(), watermarks.display());
    let (proxy, key) = ("proxy --cluster 127.0.0.1:2", tls.join("key.pem"));
    for (service, failing, calls) in [
        (&node[..], &config, "read"),
        (proxy, &config, "read"),
        (&node, &key, "read"),
        (proxy, &key, "read"),
        (&node, &data, "getdents64"),
        (&node, &watermarks, "%%stat"),
    ] {
        let mut command = Command::new("strace");
        command
            .args(["-f", "-o", "/dev/null", "-e", &format!("inject={calls}:error=EIO"), "-P"])
            .arg(failing);
        // A service that met no error would run for ever.
        command.args(["timeout", "60", BINARY]).args(service.split(' ')).arg("--config").arg(&config);
        run(&mut command, "").fails(1, "Input/output error").fails(1, &failing.display().to_string());
    }
}
