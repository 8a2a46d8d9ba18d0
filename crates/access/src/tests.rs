//! Handshakes in memory, between identities that one authority or another has issued.

mod intermediates;
mod redial;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use bytes::BytesMut;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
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
    from.seal(&mut outbox)?;
    from.note_sent(outbox.len());
    outbox.chunks(5000).try_for_each(|chunk| to.open(chunk, &mut inbox))?;
    Ok(inbox)
}

fn connect(client: &Credentials, server: &Credentials, address: &str) -> io::Result<(Session, Session)> {
    shake_hands(client.dial(address)?, server.answer()?)
}

fn shake_hands(mut client: Session, mut server: Session) -> io::Result<(Session, Session)> {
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
fn a_session_that_was_sent_a_damaged_record_fails_to_reply_and_leaves_nothing_in_the_clear() {
    let (authority, _dir) = authority();
    let (machine, admin) = (issue(&authority, "m1", "machine"), issue(&authority, "ann", "admin"));
    let (_, mut server) = connect(&admin, &machine, ADDRESS).unwrap();
    let damaged = [&[0x17, 3, 3, 0, 32][..], &[0; 32]].concat();
    assert!(server.open(&damaged, &mut BytesMut::new()).is_err());
    let mut outbox = b"refused".to_vec();
    assert!(server.seal(&mut outbox).is_err());
    assert_eq!(outbox, b"");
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
fn a_machine_that_has_heard_no_majority_for_a_minute_takes_commands_only_from_its_own_certificate() {
    use rightlink_core::admin::AdminRequest::{Status, Vouch};
    let (authority, _dir) = authority();
    let guard = Guard::new(issue(&authority, "m1", "machine"));
    guard.open();
    let passes =
        [issue(&authority, "ann", "admin"), issue(&authority, "m2", "machine"), guard.credentials().clone()]
            .map(|caller| {
                guard.issue_pass(&connect(&caller, guard.credentials(), ADDRESS).unwrap().1).unwrap().unwrap()
            });
    let refused = |op: rightlink_wire::Op| passes.each_ref().map(|pass| pass.lacks_majority_for(&op));
    for (monotonic, wall) in [(0, 0), (50, 50), (61, 0), (0, 61)] {
        let [monotonic_age, wall_age] = [monotonic, wall].map(Duration::from_secs);
        guard.note_majority(Some((std::time::Instant::now() - monotonic_age, SystemTime::now() - wall_age)));
        let has_lapsed = monotonic.max(wall) > 60;
        assert_eq!(refused((&Vouch).into()), [has_lapsed, has_lapsed, false]);
        assert_eq!(refused((&Status).into()), [false; 3]);
        assert_eq!(refused(rightlink_wire::Op::Get { key: "key".into() }), [false; 3]);
    }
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

/// Returns the identity's certificate followed by `extra` needless ones, and its key.
fn padded_chain(dir: &Path, extra: usize) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let read = |file| CertificateDer::from_pem_file(dir.join(file)).unwrap();
    let chain = [vec![read("cert.pem")], vec![read("ca.pem"); extra]].concat();
    (chain, PrivateKeyDer::from_pem_file(dir.join("key.pem")).unwrap())
}

/// The chains are sound, so only their length can be the reason.
#[test]
#[allow(deprecated, reason = "there is only one provider in this program")]
fn a_long_chain_is_refused_from_a_caller_and_from_a_machine_that_is_called() {
    let (authority, dir) = authority();
    let (honest, dir) = (issue(&authority, "m1", "machine"), dir.path().join("m1"));
    for (extra, is_taken) in [(3, true), (4, false)] {
        let (chain, key) = padded_chain(&dir, extra);
        let mut roots = RootCertStore::empty();
        roots.add(chain[1].clone()).unwrap();
        let config = ClientConfig::builder().with_root_certificates(roots);
        let config = config.with_client_auth_cert(chain.clone(), key.clone_key()).unwrap();
        let caller = ClientConnection::new(config.into(), "10.0.0.1".try_into().unwrap()).unwrap();
        let config = ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key).unwrap();
        let called = ServerConnection::new(config.into()).unwrap();

        for (client, server) in [
            (Session::new(caller.into(), 0), honest.answer().unwrap()),
            (honest.dial(ADDRESS).unwrap(), Session::new(called.into(), 0)),
        ] {
            match shake_hands(client, server) {
                Ok(_) => assert!(is_taken),
                Err(error) => assert!(!is_taken && error.to_string().contains("intermediate"), "{error}"),
            }
        }
    }
}

#[test]
fn a_handshake_is_cut_off_after_a_few_kilobytes_however_it_is_split() {
    /// Gives its bytes a few at a time, and would block between them.
    struct Trickle(VecDeque<u8>, bool);
    impl io::Read for Trickle {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.1 = !self.1;
            let len = buffer.len().min(100);
            if self.1 { self.0.read(&mut buffer[..len]) } else { Err(io::ErrorKind::WouldBlock.into()) }
        }
    }
    impl io::Write for Trickle {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    // A ClientHello that claims to have 60,000 bytes, in records of four bytes each.
    let message = [&[1, 0, 0xea, 0x60][..], &[0; 60_000]].concat();
    let bytes: VecDeque<u8> =
        message.chunks(4).flat_map(|part| [&[0x16, 3, 3, 0, 4], part].concat()).collect();
    let (sent, mut socket) = (bytes.len(), Trickle(bytes, false));
    let (authority, _dir) = authority();
    let mut session = issue(&authority, "m1", "machine").answer().unwrap();
    while session.shake_hands(&mut socket).is_ok() {}
    assert_eq!(sent - socket.0.len(), 16 * 1024);
}

#[test]
fn a_rotation_that_stops_between_its_two_files_leaves_an_authority_that_works() {
    let (authority, dir) = authority();
    let machine = issue(&authority, "m1", "machine");
    let key_path = dir.path().join("ca-key.pem");
    let old_key = fs::read(&key_path).unwrap();
    authority.rotate().unwrap();
    fs::write(&key_path, old_key).unwrap();

    let open = || Authority::open(dir.path()).unwrap();
    connect(&issue(&open(), "gate-4", "reader"), &machine, ADDRESS).unwrap();
    assert!(open().retire_old_keys().is_err(), "it would distrust the only key that it has");

    let authority = open().rotate().unwrap().retire_old_keys().unwrap();
    connect(&issue(&authority, "gate-4", "reader"), &issue(&authority, "m1", "machine"), ADDRESS).unwrap();
}

#[test]
fn commands_on_one_authority_at_once_leave_keys_that_fit() {
    let dir = tempfile::tempdir().unwrap();
    let at_once = |command: &(dyn Fn() -> bool + Sync)| {
        let threads =
            std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(command)).map(|thread| thread.join()));
        threads.into_iter().filter(|succeeded| *succeeded.as_ref().unwrap()).count()
    };
    let (open, ann) =
        (|| Authority::open(dir.path()), Identity { name: "ann".into(), role: crate::Role::Admin });
    assert_eq!(at_once(&|| Authority::create(dir.path()).is_ok()), 1);
    for _ in 0..10 {
        assert_eq!(at_once(&|| open().and_then(Authority::rotate).is_ok()), 4);
        assert_eq!(at_once(&|| open().unwrap().issue(&ann, &[], Authority::USUAL_LIFE).is_ok()), 4);
        Credentials::load(&dir.path().join("ann")).unwrap();
    }
}

#[test]
fn a_command_that_another_has_overtaken_drops_no_key_from_trust() {
    let dir = tempfile::tempdir().unwrap();
    Authority::create(dir.path()).unwrap();
    let [first, second, third] = [(); 3].map(|()| Authority::open(dir.path()).unwrap());
    first.rotate().and(second.rotate()).unwrap();
    let issue = |name: &str| {
        third.issue(&Identity { name: name.into(), role: crate::Role::Admin }, &[], Authority::USUAL_LIFE)
    };
    let own = issue("ann");
    for dir in [dir.path(), &own.unwrap()] {
        assert_eq!(std::fs::read_to_string(dir.join("ca.pem")).unwrap().matches("BEGIN").count(), 3);
    }
    assert!(issue("ca.new").is_err(), "its directory would block the next rotation");
}
