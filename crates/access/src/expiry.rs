//! Finding when a chain of certificates stops being valid.

use std::fmt;
use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};

/// The first date on which something that a certificate rests on expires.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub at: SystemTime,
    /// The intermediate or the root that expires then, unless it is the certificate itself.
    pub authority: Option<String>,
}

impl Expiry {
    /// Returns the first date after which the chain no longer verifies under the roots that are left. An earlier date would
    /// be a false alarm, as for a root that has been renewed or that signed something else.
    ///
    /// Roots count, although rustls ignores their dates, since gRPC's libraries, browsers and Prometheus do not.
    pub(crate) fn of<'a>(
        chain: &[CertificateDer<'a>],
        roots: &[CertificateDer<'a>],
        verifies: impl Fn(Vec<CertificateDer<'a>>, UnixTime) -> bool,
    ) -> Option<Expiry> {
        let own = Expiry { authority: None, ..Expiry::of_one(chain.first()?)? };
        let earlier =
            chain[1..].iter().chain(roots).filter_map(Expiry::of_one).filter(|other| other.at < own.at);
        let ends_chain = |expiry: &Expiry| {
            let outlasts =
                |root: &&CertificateDer| Expiry::of_one(root).is_none_or(|root| root.at > expiry.at);
            let since_1970 = expiry.at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            // A date that has passed is judged as of now, since the certificate may have been issued after it.
            let just_after =
                UnixTime::since_unix_epoch(since_1970 + Duration::from_secs(1)).max(UnixTime::now());
            !verifies(roots.iter().filter(outlasts).cloned().collect(), just_after)
        };
        Some(earlier.filter(ends_chain).min_by_key(|expiry| expiry.at).unwrap_or(own))
    }

    pub(crate) fn of_one(certificate: &CertificateDer<'_>) -> Option<Expiry> {
        let (_, x509) = x509_parser::parse_x509_certificate(certificate).ok()?;
        Some(Expiry { at: crate::certificate::end_of(&x509), authority: Some(x509.subject().to_string()) })
    }
}

/// Names what expires.
impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.authority {
            Some(authority) => write!(f, "the certificate of its authority `{}`", authority.escape_debug()),
            None => f.write_str("its certificate"),
        }
    }
}
