//! How an identity is written in a certificate: its name is the common name, and its role is an alternative
//! name such as `rightlink:scanner:17`. No certificate that was made for another purpose has one by accident.

use std::time::{Duration, SystemTime};

use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;

use crate::Identity;

pub(crate) const ROLE_SCHEME: &str = "rightlink:";
const MAX_NAME_BYTES: usize = 64;

/// What a certificate says. Reading it proves nothing: that is the handshake's work.
#[derive(Clone, Debug)]
pub struct Certificate {
    pub identity: Identity,
    pub expires: SystemTime,
}

impl Certificate {
    pub(crate) fn parse(der: &[u8]) -> Result<Certificate, String> {
        let (_, x509) = x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
        let name = x509.subject().iter_common_name().next().and_then(|name| name.as_str().ok());
        let name = name.ok_or("the certificate has no common name")?;
        check_name(name)?;

        let alternatives = x509.subject_alternative_name().map_err(|error| error.to_string())?;
        let names = alternatives.iter().flat_map(|extension| &extension.value.general_names);
        let mut roles = names.filter_map(|name| match name {
            GeneralName::URI(uri) => uri.strip_prefix(ROLE_SCHEME),
            _ => None,
        });
        let (Some(role), None) = (roles.next(), roles.next()) else {
            return Err(format!("the certificate must name one role, as the URI {ROLE_SCHEME}ROLE"));
        };
        Ok(Certificate {
            identity: Identity { name: name.into(), role: role.parse()? },
            expires: end_of(&x509),
        })
    }
}

/// Returns the last second in which the certificate is valid.
pub(crate) fn end_of(x509: &X509Certificate<'_>) -> SystemTime {
    time_of(x509.validity().not_after)
}

fn time_of(date: ASN1Time) -> SystemTime {
    let seconds = u64::try_from(date.timestamp()).unwrap_or(0);
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

/// Returns whether `now` is within the certificate's period of validity.
pub(crate) fn is_in_date(der: &[u8], now: SystemTime) -> bool {
    x509_parser::parse_x509_certificate(der)
        .is_ok_and(|(_, x509)| (time_of(x509.validity().not_before)..=end_of(&x509)).contains(&now))
}

/// Names appear in logs and serve as directories. The empty one stands for a caller without TLS.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_plain = name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
    if !is_plain || name.len() > MAX_NAME_BYTES {
        return Err(format!(
            "{name:?} is not a name: write a letter or digit, then more of them or - _ . @, up to \
             {MAX_NAME_BYTES} in all"
        ));
    }
    Ok(())
}
