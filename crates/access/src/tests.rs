//! Handshakes in memory, between identities that one authority or another has issued.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::BytesMut;
use tempfile::TempDir;

use crate::{Authority, Credentials, Guard, Identity, Session};

const ADDRESS: &str = "10.0.0.1:7400";

fn authority() -> (Authority, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Authority::create(dir.path()).unwrap(), dir)
}

fn issue(authority: &Authority, name: &str, role: &str) -> Credentials {
    let hosts = if role == "machine" { vec!["10.0.0.1".into()] } else { Vec::new() };
    let identity = Identity { name: name.into(), role: role.parse().unwrap() };
    Credentials::load(&authority.issue(&identity, &hosts, Authority::USUAL_LIFE).unwrap()).unwrap()
}

/// Returns what the other side made of it.
fn say(from: &mut Session, to: &mut Session, words: &[u8]) -> io::Result<BytesMut> {
    let (mut outbox, mut inbox) = (words.to_vec(), BytesMut::new());
    from.seal(&mut outbox);
    from.note_sent(outbox.len());
    outbox.chunks(5000).try_for_each(|chunk| to.open(chunk, &mut inbox))?;
    Ok(inbox)
}

fn connect(client: &Credentials, server: &Credentials, address: &str) -> io::Result<(Session, Session)> {
    let (mut client, mut server) = (client.dial(address)?, server.answer()?);
    while server.is_handshaking() {
        say(&mut client, &mut server, b"")?;
        say(&mut server, &mut client, b"")?;
    }
    Ok((client, server))
}

#[test]
fn a_session_carries_an_identity_and_any_number_of_bytes() {
    let (authority, _dir) = authority();
    let guard = Guard::new(issue(&authority, "m1", "machine"));
    let scanner = issue(&authority, "gate-4", "scanner:3,17-19");
    let (mut client, mut server) = connect(&scanner, guard.credentials(), ADDRESS).unwrap();
    assert!(guard.issue_pass(&server).unwrap().is_none(), "it has not heard who is revoked");
    guard.open();
    assert_eq!(
        guard.issue_pass(&server).unwrap().unwrap().identity().to_string(),
        "`gate-4` (scanner:3,17-19)"
    );
    let words: Vec<u8> = (0..300_000u32).map(|n| (n % 251) as u8).collect();
    assert_eq!(say(&mut client, &mut server, &words).unwrap(), words);
}

#[test]
fn only_a_machine_at_its_own_host_can_answer() {
    let (authority, dir) = authority();
    let (machine, admin) = (issue(&authority, "m1", "machine"), issue(&authority, "ann", "admin"));
    assert!(connect(&admin, &machine, "10.0.0.2:7400").is_err());
    assert!(connect(&machine, &admin, ADDRESS).is_err());
    assert!(Credentials::load_for_machine(&dir.path().join("m1"), ADDRESS).is_ok());
    assert!(Credentials::load_for_machine(&dir.path().join("m1"), "10.0.0.2:7400").is_err());
    assert!(Credentials::load_for_machine(&dir.path().join("ann"), ADDRESS).is_err());
}

#[test]
fn a_pass_ends_with_its_certificate() {
    let (authority, _dir) = authority();
    let guard = Guard::new(issue(&authority, "m1", "machine"));
    let (_, server) = connect(&issue(&authority, "m2", "machine"), guard.credentials(), ADDRESS).unwrap();
    let (pass, hung_up) = (guard.issue_pass(&server).unwrap().unwrap(), Arc::new(AtomicBool::new(false)));
    let flag = hung_up.clone();
    pass.when_void(move || flag.store(true, Relaxed));
    guard.review(SystemTime::now());
    assert!(pass.check().is_ok() && !hung_up.load(Relaxed));
    guard.review(SystemTime::now() + Authority::USUAL_LIFE + Duration::from_secs(1));
    assert!(pass.check().is_err() && hung_up.load(Relaxed));
}

#[test]
fn a_key_that_is_not_the_certificates_is_found_on_loading() {
    let (authority, dir) = authority();
    for name in ["ann", "bob"] {
        issue(&authority, name, "admin");
    }
    fs::copy(dir.path().join("bob/key.pem"), dir.path().join("ann/key.pem")).unwrap();
    assert!(Credentials::load(&dir.path().join("ann")).unwrap_err().to_string().contains("key.pem"));
}
