//! A connection lasts only as long as its chain verifies.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};

use super::*;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Returns what a certificate that ends in so many days is made from. One without a role is an authority's.
fn draft(name: &str, days: u32, role: Option<&str>) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_after = (SystemTime::now() + days * DAY).into();
    match role {
        Some(role) => params.subject_alt_names.push(SanType::URI(role.try_into().unwrap())),
        None => params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained),
    }
    (params, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap())
}

#[test]
fn a_pass_ends_with_the_intermediate_that_it_rests_on_and_with_no_other() {
    let (params, key) = draft("Root", 9, None);
    let root = CertifiedIssuer::self_signed(params, key).unwrap();
    let sign = |(params, key), issuer: &CertifiedIssuer<KeyPair>| {
        CertifiedIssuer::signed_by(params, key, issuer).unwrap()
    };
    let (needless, issuer) = (sign(draft("Needless", 1, None), &root), sign(draft("Issuer", 3, None), &root));
    let ann = sign(draft("ann", 9, Some("rightlink:admin")), &issuer);

    let (authority, dir) = authority();
    issue(&authority, "m1", "machine");
    issue(&authority, "ann", "admin");
    let trusted = fs::read_to_string(dir.path().join("ca.pem")).unwrap() + &root.pem();
    for (file, text) in [
        ("m1/ca.pem", trusted.clone()),
        ("ann/ca.pem", trusted),
        ("ann/key.pem", ann.key().serialize_pem()),
        ("ann/cert.pem", ann.pem() + &issuer.pem() + &needless.pem()),
    ] {
        fs::write(dir.path().join(file), text).unwrap();
    }
    let [machine, admin] = ["m1", "ann"].map(|name| Credentials::load(&dir.path().join(name)).unwrap());
    let guard = Guard::new(machine);
    guard.open();
    let (_, server) = connect(&admin, guard.credentials(), ADDRESS).unwrap();
    let pass = guard.issue_pass(&server).unwrap().unwrap();
    for (days, is_good) in [(2, true), (4, false)] {
        guard.review(SystemTime::now() + days * DAY);
        assert_eq!(pass.check().is_ok(), is_good, "after {days} days");
    }
}
