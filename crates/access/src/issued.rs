//! Which of a name's earlier certificates still work, and whether a new one would have fewer rights.
//!
//! A machine believes any certificate that a trusted key has signed, so a smaller role under the same name would take nothing away.

use std::time::SystemTime;

use x509_parser::pem::Pem;

use crate::role::Grant;
use crate::{Certificate, Grants, Role};

/// Returns the certificate in `pem`, unless it has expired or its issuer is not among the `trusted`.
pub(crate) fn still_working(pem: &str, trusted: &str, now: SystemTime) -> Option<Certificate> {
    let own = Pem::iter_from_buffer(pem.as_bytes()).next()?.ok()?;
    let issuer = own.parse_x509().ok()?.issuer().to_string();
    let is_issuer =
        |pem: Pem| pem.parse_x509().is_ok_and(|authority| authority.subject().to_string() == issuer);
    let is_trusted = Pem::iter_from_buffer(trusted.as_bytes()).flatten().any(is_issuer);
    Certificate::parse(&own.contents).ok().filter(|certificate| is_trusted && certificate.expires >= now)
}

impl Role {
    /// Whether it may do all that `other` may.
    pub(crate) fn includes(&self, other: &Role) -> bool {
        match (self, other) {
            (Role::Machine, _) | (Role::Backup, Role::Reader) => true,
            (Role::Admin, other) => !other.serves_clients(),
            (Role::Scanner(ours), Role::Scanner(theirs))
            | (Role::Proxy(ours), Role::Scanner(theirs) | Role::Proxy(theirs)) => ours.includes(theirs),
            (Role::App(ours), Role::App(theirs)) => ours.include(theirs),
            (Role::App(ours), Role::Scanner(Grant { depots: Some(depots), rights })) => {
                ours.include(&Grants::of_scanner(depots.clone(), *rights))
            }
            (Role::Reader | Role::Backup, Role::App(theirs)) => theirs.only_read(),
            (Role::Reader | Role::Backup | Role::Scanner(_) | Role::Proxy(_) | Role::App(_), _) => {
                self == other
            }
        }
    }
}

impl Grant {
    fn includes(&self, other: &Grant) -> bool {
        let has_depots = self
            .depots
            .as_ref()
            .is_none_or(|ours| other.depots.as_ref().is_some_and(|theirs| ours.include(theirs)));
        has_depots && self.rights >= other.rights
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::{AccessError, Authority, Identity, Role};

    fn issue(authority: &Authority, role: &str, life: Duration) -> Result<std::path::PathBuf, AccessError> {
        let role: Role = role.parse().unwrap();
        let hosts = Vec::from_iter(role.serves_clients().then(|| "10.0.0.1".to_owned()));
        authority.issue(&Identity { name: "bob".into(), role }, &hosts, life)
    }

    #[test]
    fn a_name_is_issued_again_only_with_all_its_rights() {
        for (first, second, is_allowed) in [
            ("admin", "admin", true),
            ("admin", "reader", false),
            ("admin", "machine", true),
            ("machine", "admin", false),
            ("reader", "backup", true),
            ("backup", "reader", false),
            ("reader", "scanner:17", false),
            ("scanner:17", "reader", false),
            ("scanner:17,18", "scanner:1-20", true),
            ("scanner:17-19", "scanner:17,19", false),
            ("scanner:17+erase", "scanner:17", false),
            ("scanner:17", "scanner:17+add-only", false),
            ("scanner:17+add-only", "admin", true),
            ("proxy:17", "proxy", true),
            ("proxy", "proxy:17", false),
            ("proxy:17", "admin", false),
            ("app:loads/17/*=read", "app:loads=write,where", true),
            ("app:loads=write", "app:loads/17/*=write", false),
            ("app:loads=write", "reader", false),
            ("scanner:17", "app:default/17=write,loads=read", true),
            ("where", "app:default=read", false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let authority = Authority::create(dir.path()).unwrap();
            issue(&authority, first, Authority::USUAL_LIFE).unwrap();
            assert_eq!(
                issue(&authority, second, Authority::USUAL_LIFE).is_ok(),
                is_allowed,
                "{first}, then {second}"
            );
        }
    }

    #[test]
    fn a_certificate_counts_until_it_expires_or_its_key_is_retired_although_its_directory_has_gone() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        issue(&authority, "machine", Duration::ZERO).unwrap();
        std::thread::sleep(Duration::from_millis(10));
        issue(&authority, "admin", Authority::USUAL_LIFE).unwrap();
        std::fs::remove_dir_all(issue(&authority, "admin", Duration::ZERO).unwrap()).unwrap();
        let authority = authority.rotate().unwrap();
        assert!(issue(&authority, "reader", Authority::USUAL_LIFE).is_err());
        issue(&authority.retire_old_keys().unwrap(), "reader", Authority::USUAL_LIFE).unwrap();
    }

    #[test]
    fn the_certificate_in_the_directory_of_an_earlier_release_counts_too() {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::create(dir.path()).unwrap();
        issue(&authority, "admin", Authority::USUAL_LIFE).unwrap();
        std::fs::remove_dir_all(dir.path().join(".issued")).unwrap();
        assert!(issue(&authority, "reader", Authority::USUAL_LIFE).is_err());
    }
}
