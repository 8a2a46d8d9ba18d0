//! Certificates from a company's own authority, which may have intermediates and profiles that `rightlink cert` has not.

use std::fs;
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType};

use super::intruder::Intruder;
use super::log_of;
use crate::support::{Cluster, rightlink, until};

const HOUR: Duration = Duration::from_secs(3600);
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

type Issued = CertifiedIssuer<'static, KeyPair>;

fn issue(mut params: CertificateParams, name: &str, until: SystemTime, by: Option<&Issued>) -> Issued {
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_after = until.into();
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    match by {
        Some(issuer) => CertifiedIssuer::signed_by(params, key, issuer).unwrap(),
        None => CertifiedIssuer::self_signed(params, key).unwrap(),
    }
}

fn authority() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

fn machine() -> CertificateParams {
    let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params.subject_alt_names.push(SanType::URI("rightlink:machine".try_into().unwrap()));
    params.extended_key_usages = vec![ClientAuth, ServerAuth];
    params.not_before = (SystemTime::now() - HOUR).into();
    params
}

/// Gives the first node this chain, and adds these roots to those that it and every [`Intruder`] trust.
fn hand_out(cluster: &Cluster, chain: &[&Issued], roots: &[&Issued]) {
    let (dir, pem) =
        (cluster.local.authority_dir(), |all: &[&Issued]| String::from_iter(all.iter().map(|one| one.pem())));
    let trusted = fs::read_to_string(dir.join("ca.pem")).unwrap() + &pem(roots);
    fs::write(dir.join("ca.pem"), &trusted).unwrap();
    for (file, text) in
        [("key.pem", chain[0].key().serialize_pem()), ("ca.pem", trusted), ("cert.pem", pem(chain))]
    {
        fs::write(dir.join("node-0").join(file), text).unwrap();
    }
}

#[tokio::test]
async fn a_renewal_with_which_a_machine_could_not_answer_another_is_not_taken_up() {
    let (cluster, later) = (Cluster::up(1, "--secure"), SystemTime::now() + YEAR);
    let root = issue(authority(), "Root", later, None);
    let (mut only_dials, mut too_long) = (machine(), machine());
    only_dials.extended_key_usages = vec![ClientAuth];
    let names = (0..1000).map(|number| format!("machine-{number}.example.com").try_into().unwrap());
    too_long.subject_alt_names.extend(names.map(SanType::DnsName));
    for (params, reason) in [(only_dials, "server authentication"), (too_long, "longer than 16384 bytes")] {
        hand_out(&cluster, &[&issue(params, "node-0", later, Some(&root))], &[&root]);
        let has_logged = |words| log_of(&cluster, 0).contains(words);
        until("it has read the files", || has_logged(reason) || has_logged("took up")).await;
        assert!(!has_logged("took up"), "{reason}");
        cluster.run("put key value").succeeds();
    }
}

#[tokio::test]
async fn the_log_the_metric_and_cert_show_go_by_the_first_expiry_that_the_chain_rests_on() {
    let (cluster, now) = (Cluster::up(1, "--secure"), SystemTime::now());
    let dir = cluster.local.authority_dir().join("node-0");
    let unrelated = [now - YEAR, now + HOUR].map(|until| issue(authority(), "Unrelated", until, None));
    for (first, soon) in [("Root", now + 2 * HOUR), ("Issuer", now + 3 * HOUR)] {
        let end_of = |name| if name == first { soon } else { now + YEAR };
        let root = issue(authority(), "Root", end_of("Root"), None);
        let issuer = issue(authority(), "Issuer", end_of("Issuer"), Some(&root));
        let own = issue(machine(), "node-0", now + YEAR, Some(&issuer));
        hand_out(&cluster, &[&own, &issuer], &[&unrelated[0], &unrelated[1], &root]);

        let shown = rightlink(&format!("cert show --tls {}", dir.display())).succeeds();
        assert!(shown.contains(&format!("until {}", humantime::format_rfc3339_seconds(soon))), "{shown}");
        until("it warns", || log_of(&cluster, 0).contains(&format!("its authority `CN={first}`"))).await;
        let web = Intruder::new(&cluster, 0, Some(&dir)).connect_to_web().await.unwrap();
        let page = web.page("/metrics").await.unwrap();
        let seconds = soon.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
        assert!(page.contains(&format!("rightlink_certificate_expiry_seconds {seconds}")), "{page}");
    }
}
