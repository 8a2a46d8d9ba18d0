//! Resumed sessions, and the notice that a handshake is queued.

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::HandshakeKind;

use super::*;
use crate::{Tickets, queue_notice_for};

/// Returns the machine's side of a new session, and whether it was resumed.
fn redial(client: &Credentials, tickets: &Tickets, machine: &Credentials) -> io::Result<(Session, bool)> {
    let (_, session) = shake_hands(client.dial_with_identity(ADDRESS, Some(tickets))?.0, machine.answer()?)?;
    let is_resumed = session.connection.handshake_kind() == Some(HandshakeKind::Resumed);
    Ok((session, is_resumed))
}

#[test]
fn a_resumed_session_keeps_its_identity_and_does_not_escape_a_revocation() {
    let (authority, _dir) = authority();
    let guard = Guard::new(issue(&authority, "m1", "machine"));
    let (scanner, tickets) = (issue(&authority, "gate-4", "scanner:3"), Tickets::default());
    guard.open();
    for dial in 0..3 {
        let (session, is_resumed) = redial(&scanner, &tickets, guard.credentials()).unwrap();
        assert_eq!(is_resumed, dial > 0);
        assert_eq!(*guard.issue_pass(&session).unwrap().unwrap().identity(), scanner.certificate().identity);
    }
    guard.set_revoked(&["gate-4".into()].into());
    let (session, is_resumed) = redial(&scanner, &tickets, guard.credentials()).unwrap();
    assert!(is_resumed && guard.issue_pass(&session).is_err());
}

#[test]
fn no_ticket_outlasts_the_trust_in_its_authority() {
    let (authority, _dir) = authority();
    let (machine, tickets) = (issue(&authority, "m1", "machine"), Tickets::default());
    let scanner = issue(&authority, "gate-4", "scanner:3");
    redial(&scanner, &tickets, &machine).unwrap();
    issue(&authority.rotate().unwrap().retire_old_keys().unwrap(), "m1", "machine");
    while machine.edition() == 0 {
        std::thread::sleep(Duration::from_millis(100));
        machine.refresh().unwrap();
    }
    assert!(redial(&scanner, &tickets, &machine).is_err());
}

#[test]
fn neither_side_resumes_a_session_whose_intermediate_has_expired() {
    let params = |name: &str| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    };
    let key = KeyPair::generate().unwrap();
    let (trusted, root) = (params("root").self_signed(&key).unwrap().pem(), Issuer::new(params("root"), key));
    let machine_for = |life: Duration| {
        let (dir, key, mut params) =
            (tempfile::tempdir().unwrap(), KeyPair::generate().unwrap(), params("between"));
        let intermediate = params.signed_by(&key, &root).unwrap().pem();
        let write = |file, text: &str| fs::write(dir.path().join(file), text).unwrap();
        write("ca.pem", &intermediate);
        write("ca-key.pem", &key.serialize_pem());
        let identity = Identity { name: "m".into(), role: crate::Role::Machine };
        let authority = Authority::open(dir.path()).unwrap();
        let files = authority.issue(&identity, &["10.0.0.1".into()], Authority::USUAL_LIFE).unwrap();
        let own = fs::read_to_string(files.join("cert.pem")).unwrap();
        // Issuing waits for the disk, so the intermediate's life is counted only from here.
        params.not_after = (SystemTime::now() + life).into();
        write("m/cert.pem", &(own + &params.signed_by(&key, &root).unwrap().pem()));
        write("m/ca.pem", &trusted);
        let guard = Guard::new(Credentials::load(&files).unwrap());
        guard.open();
        (guard, dir)
    };
    let life = Duration::from_secs(4);
    let ((lasting, _dir), (brief, _other_dir)) = (machine_for(Authority::USUAL_LIFE), machine_for(life));
    let (to_brief, to_lasting) = (Tickets::default(), Tickets::default());
    let call_brief = || redial(lasting.credentials(), &to_brief, brief.credentials());
    let call_lasting = || redial(brief.credentials(), &to_lasting, lasting.credentials()).unwrap();
    for is_resumed in [false, true] {
        assert_eq!(call_brief().unwrap().1, is_resumed);
        assert!(lasting.issue_pass(&call_lasting().0).is_ok());
    }
    std::thread::sleep(life + Duration::from_secs(1));
    assert!(call_brief().is_err());
    let (session, is_resumed) = call_lasting();
    assert!(is_resumed && lasting.issue_pass(&session).is_err());
}

#[test]
fn the_notice_of_a_queue_may_come_in_pieces() {
    let (authority, _dir) = authority();
    let machine = issue(&authority, "m1", "machine");
    let mut client = machine.dial_with_identity(ADDRESS, Some(&Tickets::default())).unwrap().0;
    let (mut server, mut opening, mut inbox) = (machine.answer().unwrap(), Vec::new(), BytesMut::new());
    client.seal(&mut opening).unwrap();
    client.note_sent(opening.len());
    for byte in queue_notice_for(&opening).unwrap() {
        assert!(!client.was_queued());
        client.open(&[*byte], &mut inbox).unwrap();
    }
    server.open(&opening, &mut inbox).unwrap();
    let (client, server) = shake_hands(client, server).unwrap();
    assert!(client.was_queued() && server.is_native());
}
