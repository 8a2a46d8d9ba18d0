//! One identity's certificate and key, and the authorities that it trusts. They follow their files.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, fs, io};

use ::ring::hmac;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

use crate::queue_notice::{self, QueueNotice};
use crate::rehearsal::rehearse;
use crate::session::NATIVE_PROTOCOL;
use crate::short_chains::ShortChains;
use crate::{AccessError, Certificate, Expiry, Identity, Role, Session};

pub(crate) const TRUSTED_FILE: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE: &str = "cert.pem";
pub(crate) const KEY_FILE: &str = "key.pem";
/// The names that were revoked when the directory was copied, one a line. It may be absent.
pub(crate) const REVOKED_FILE: &str = "revoked.txt";
const REREAD_AFTER: Duration = Duration::from_millis(500);

/// Clones share what has been read.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    listener: Option<Listener>,
    /// Files under which its writes would have other ids are not taken.
    keeps_ids: bool,
    current: Mutex<Arc<Edition>>,
    read_at: Mutex<Instant>,
}

/// A holder that serves clients, and whose certificate must be fit for that.
#[derive(Clone)]
struct Listener {
    /// The address that the certificate must cover.
    address: String,
    is_proxy: bool,
}

/// What one client keeps in order to resume its sessions with one machine. Clones share it.
///
/// The library files tickets by host, but the machines of one host cannot read each other's.
#[derive(Clone)]
pub struct Tickets(Resumption);

impl Default for Tickets {
    fn default() -> Tickets {
        // The library allots eight to a host, and keeps one host's place free.
        Tickets(Resumption::in_memory_sessions(16))
    }
}

/// The three files as they were at one moment.
pub(crate) struct Edition {
    pub number: u64,
    texts: [String; 3],
    authorities: Arc<[CertificateDer<'static>]>,
    certificate: Certificate,
    expiry: Expiry,
    verifier: Arc<dyn ClientCertVerifier>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Credentials {
    /// `dir` holds `ca.pem`, `cert.pem` and `key.pem`.
    pub fn load(dir: &Path) -> Result<Credentials, AccessError> {
        Credentials::new(dir, None)
    }

    /// Takes only a certificate that others would accept from the machine at this address.
    pub fn load_for_machine(dir: &Path, address: &str) -> Result<Credentials, AccessError> {
        Credentials::new(dir, Some(Listener { address: address.into(), is_proxy: false }))
    }

    /// Takes only a certificate that others would accept from a proxy at this address. A machine's will do.
    pub fn load_for_proxy(dir: &Path, address: &str) -> Result<Credentials, AccessError> {
        Credentials::new(dir, Some(Listener { address: address.into(), is_proxy: true }))
    }

    fn new(dir: &Path, listener: Option<Listener>) -> Result<Credentials, AccessError> {
        let current = Mutex::new(Arc::new(Edition::parse(0, read_all(dir)?, dir, listener.as_ref())?));
        let (dir, read_at) = (dir.into(), Mutex::new(Instant::now()));
        Ok(Credentials(Arc::new(Shared { dir, listener, keeps_ids: false, current, read_at })))
    }

    /// Returns credentials that take up a renewal, but keep the earlier files if the new ones would change the
    /// [owner of the write ids](Identity::owner_of_ids). Any write can then be repeated on any connection.
    pub fn keeping_write_ids(&self) -> Credentials {
        self.copy(true)
    }

    /// Returns credentials that begin with the same files, and share no lock with these.
    pub fn detached(&self) -> Credentials {
        self.copy(self.0.keeps_ids)
    }

    fn copy(&self, keeps_ids: bool) -> Credentials {
        let (dir, listener) = (self.0.dir.clone(), self.0.listener.clone());
        let (current, read_at) = (Mutex::new(self.current()), Mutex::new(Instant::now()));
        Credentials(Arc::new(Shared { dir, listener, keeps_ids, current, read_at }))
    }

    /// Reads the files again, unless that was just done. If they do not fit together, as happens while they
    /// are replaced one by one, the earlier ones stay in use.
    pub fn refresh(&self) -> Result<(), AccessError> {
        let Shared { dir, listener, keeps_ids, current, read_at } = &*self.0;
        let Some(mut read_at) = read_at.try_lock().ok().filter(|at| at.elapsed() >= REREAD_AFTER) else {
            return Ok(());
        };
        *read_at = Instant::now();
        let (texts, old) = (read_all(dir)?, self.current());
        if texts != old.texts {
            let new = Edition::parse(old.number + 1, texts, dir, listener.as_ref())?;
            let (before, after) = (&old.certificate.identity, &new.certificate.identity);
            if *keeps_ids && after.owner_of_ids() != before.owner_of_ids() {
                let reason = format!("{after} has other write ids than {before}");
                return Err(AccessError::bad_file(&dir.join(CERTIFICATE_FILE), reason));
            }
            *lock(current) = Arc::new(new);
        }
        Ok(())
    }

    /// Returns the names that the authority had revoked when the holder got its directory.
    pub fn revoked_names(&self) -> Result<BTreeSet<String>, AccessError> {
        read_names(&self.0.dir.join(REVOKED_FILE))
    }

    /// Returns a digest of the key of each authority that the holder trusts.
    pub fn authority_digests(&self) -> BTreeSet<[u8; 32]> {
        let digest_of = |der: &CertificateDer<'_>| {
            let (_, x509) = x509_parser::parse_x509_certificate(der).ok()?;
            ::ring::digest::digest(&::ring::digest::SHA256, x509.public_key().raw).as_ref().try_into().ok()
        };
        self.current().authorities.iter().filter_map(digest_of).collect()
    }

    /// Returns a secret that follows from the private key and `purpose` alone, and tells nothing of the key.
    pub fn derive_secret(&self, purpose: &str) -> [u8; 16] {
        let [.., key] = &self.current().texts;
        let code = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), purpose.as_bytes());
        *code.as_ref().first_chunk().expect("the code has 32 bytes")
    }

    /// Rises whenever other files come into use.
    pub fn edition(&self) -> u64 {
        self.current().number
    }

    pub fn certificate(&self) -> Certificate {
        self.current().certificate.clone()
    }

    /// Returns when the certificate stops being valid, which may be with one of its authorities.
    pub fn expiry(&self) -> Expiry {
        self.current().expiry.clone()
    }

    /// Begins a session with the machine at `address`, in the native protocol.
    pub fn dial(&self, address: &str) -> io::Result<Session> {
        Ok(self.dial_with_identity(address, None)?.0)
    }

    /// Does the same, and also returns the identity that the session shows.
    ///
    /// A client that may be one of thousands gives its `tickets` for that machine. Its session then resumes an earlier one if
    /// it can, and asks to be told if it [is queued](Session::was_queued). It must shake hands by [`Session::open`].
    pub fn dial_with_identity(
        &self,
        address: &str,
        tickets: Option<&Tickets>,
    ) -> io::Result<(Session, Identity)> {
        let edition = self.latest();
        Ok((edition.dial(address, tickets)?, edition.certificate.identity.clone()))
    }

    /// Returns a test of whether a session was dialled under authorities that are all still trusted. A client must end any
    /// other, since its machine may have a certificate of a retired key.
    pub fn review(&self) -> impl Fn(&Session) -> bool + use<> {
        let authorities = self.latest().authorities.clone();
        move |session| {
            Arc::ptr_eq(&session.authorities, &authorities)
                || session.authorities.iter().all(|authority| authorities.contains(authority))
        }
    }

    fn latest(&self) -> Arc<Edition> {
        // A machine has a thread for this, and reports what is wrong. A client makes do with the earlier files.
        if self.0.listener.is_none() {
            let _ = self.refresh();
        }
        self.current()
    }

    /// Begins a session with a caller, who must show a certificate.
    pub fn answer(&self) -> io::Result<Session> {
        self.current().answer()
    }

    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.current().server.clone()
    }

    pub(crate) fn current(&self) -> Arc<Edition> {
        lock(&self.0.current).clone()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credentials").field(&self.0.dir).finish()
    }
}

impl Edition {
    fn parse(
        number: u64,
        texts: [String; 3],
        dir: &Path,
        listener: Option<&Listener>,
    ) -> Result<Edition, AccessError> {
        let bad = |file, reason: &dyn ToString| AccessError::bad_file(&dir.join(file), reason.to_string());
        let [trusted, chain, key] = &texts;
        let provider = Arc::new(provider());

        let trusted = certificates(trusted).map_err(|e| bad(TRUSTED_FILE, &e))?;
        let roots = root_store(trusted.clone()).map_err(|e| bad(TRUSTED_FILE, &e))?;
        let verifier = verifier_of_clients(roots.clone()).map_err(|e| bad(TRUSTED_FILE, &e))?;
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        let of_servers = Arc::new(ShortChains(of_servers.build().map_err(|e| bad(TRUSTED_FILE, &e))?));

        let chain = certificates(chain).map_err(|e| bad(CERTIFICATE_FILE, &e))?;
        verify(&chain, &*verifier, UnixTime::now()).map_err(|error| {
            let path = dir.join(CERTIFICATE_FILE);
            let reason = format!("it is not valid under {TRUSTED_FILE} ({error})");
            match is_about_the_date(&error) {
                true => {
                    AccessError::NotNow { path, reason: format!("{reason}. Check the clock, or renew it") }
                }
                false => AccessError::BadFile { path, reason },
            }
        })?;
        let certificate = check_own(&chain, listener).map_err(|e| bad(CERTIFICATE_FILE, &e))?;
        let expiry = Expiry::of(&chain, &trusted, |roots, at| {
            let verifier = root_store(roots).ok().and_then(|roots| verifier_of_clients(roots).ok());
            verifier.is_some_and(|verifier| verify(&chain, &*verifier, at).is_ok())
        });
        let expiry = expiry.expect("the certificate has just been parsed");
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|e| bad(KEY_FILE, &e))?;

        let mut client = (ClientConfig::builder_with_provider(provider.clone()))
            .with_safe_default_protocol_versions()
            .and_then(|b| {
                // The library calls every verifier but its own dangerous. This one only adds a check to that.
                let b = b.dangerous().with_custom_certificate_verifier(of_servers);
                b.with_client_auth_cert(chain.clone(), key.clone_key())
            })
            .map_err(|e| bad(KEY_FILE, &e))?;
        client.alpn_protocols = vec![NATIVE_PROTOCOL.into()];
        let mut server = (ServerConfig::builder_with_provider(provider))
            .with_safe_default_protocol_versions()
            .and_then(|b| b.with_client_cert_verifier(verifier.clone()).with_single_cert(chain, key))
            .map_err(|e| bad(KEY_FILE, &e))?;
        server.alpn_protocols = vec![NATIVE_PROTOCOL.into(), b"h2".into(), b"http/1.1".into()];
        client.resumption = Resumption::disabled();
        (server.session_storage, server.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 1);
        // Each edition has keys of its own, so no ticket outlasts the authorities under which it was issued.
        server.ticketer = ring::Ticketer::new().map_err(|e| bad(KEY_FILE, &e))?;

        let (client, server) = (client.into(), server.into());
        let edition = Edition {
            number,
            texts,
            authorities: trusted.into(),
            certificate,
            expiry,
            verifier,
            client,
            server,
        };
        if let Some(Listener { address, .. }) = listener {
            edition.dial(address, None).and_then(|caller| rehearse(caller, edition.answer()?)).map_err(
                |error| {
                    bad(
                        CERTIFICATE_FILE,
                        &format!("with it and this {TRUSTED_FILE}, others would find that {error}"),
                    )
                },
            )?;
        }
        Ok(edition)
    }

    fn dial(&self, address: &str, tickets: Option<&Tickets>) -> io::Result<Session> {
        let (mut config, mut notice) = (self.client.clone(), QueueNotice::Absent);
        if let Some(Tickets(resumption)) = tickets {
            let config = Arc::make_mut(&mut config);
            config.resumption = resumption.clone();
            config.alpn_protocols.push(queue_notice::REQUEST.into());
            notice = QueueNotice::Expected { bytes_read: 0 };
        }
        let connection = ClientConnection::new(config, host_of(address)?);
        let mut session = Session::new(connection.map_err(io::Error::other)?.into(), self.number);
        (session.queue_notice, session.authorities) = (notice, self.authorities.clone());
        Ok(session)
    }

    fn answer(&self) -> io::Result<Session> {
        let connection = ServerConnection::new(self.server.clone());
        Ok(Session::new(connection.map_err(io::Error::other)?.into(), self.number))
    }

    pub fn trusts(&self, chain: &[CertificateDer<'_>], now: SystemTime) -> bool {
        let since_1970 = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        verify(chain, &*self.verifier, UnixTime::since_unix_epoch(since_1970)).is_ok()
    }
}

#[allow(deprecated, reason = "it lacks post-quantum key exchange, as docs/security.md says")]
fn provider() -> CryptoProvider {
    // The library takes P-384 whenever it is listed, and that alone costs more than the rest of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    // Processors have instructions for SHA-256, and few for the SHA-384 that goes with AES-256. That is a tenth of a handshake.
    let mut provider = CryptoProvider { kx_groups, ..ring::default_provider() };
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

/// Finds out now what the other side of every connection would.
fn check_own(chain: &[CertificateDer<'_>], listener: Option<&Listener>) -> Result<Certificate, String> {
    let certificate = Certificate::parse(&chain[0])?;
    if let Some(Listener { address, is_proxy }) = listener {
        let identity = &certificate.identity;
        match (&identity.role, is_proxy) {
            (Role::Machine, _) | (Role::Proxy(_), true) => {}
            (_, true) => {
                return Err(format!("it is of {identity}, and a proxy needs the role proxy or proxy:DEPOTS"));
            }
            (_, false) => return Err(format!("it is of {identity}, and a node needs a machine's")),
        }
        let host = host_of(address).map_err(|error| error.to_string())?;
        ParsedCertificate::try_from(&chain[0])
            .and_then(|parsed| rustls::client::verify_server_name(&parsed, &host))
            .map_err(|_| format!("it was not issued for the host {}", host.to_str()))?;
    }
    Ok(certificate)
}

fn root_store(trusted: Vec<CertificateDer<'_>>) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    trusted.into_iter().try_for_each(|root| roots.add(root))?;
    Ok(Arc::new(roots))
}

fn verifier_of_clients(
    roots: Arc<RootCertStore>,
) -> Result<Arc<dyn ClientCertVerifier>, VerifierBuilderError> {
    Ok(Arc::new(ShortChains(WebPkiClientVerifier::builder_with_provider(roots, provider().into()).build()?)))
}

fn verify(
    chain: &[CertificateDer<'_>],
    verifier: &dyn ClientCertVerifier,
    at: UnixTime,
) -> Result<(), rustls::Error> {
    let (own, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    verifier.verify_client_cert(own, intermediates, at).map(drop)
}

fn is_about_the_date(error: &rustls::Error) -> bool {
    use rustls::CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
    let rustls::Error::InvalidCertificate(error) = error else { return false };
    matches!(error, Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. })
}

fn host_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, rustls::pki_types::pem::Error> {
    CertificateDer::pem_slice_iter(text.as_bytes()).collect()
}

fn read_all(dir: &Path) -> Result<[String; 3], AccessError> {
    Ok([read(&dir.join(TRUSTED_FILE))?, read(&dir.join(CERTIFICATE_FILE))?, read(&dir.join(KEY_FILE))?])
}

pub(crate) fn read_names(path: &Path) -> Result<BTreeSet<String>, AccessError> {
    let exists = path.try_exists().map_err(|error| AccessError::bad_file(path, error))?;
    Ok(if exists { read(path)?.split_whitespace().map(String::from).collect() } else { BTreeSet::new() })
}

pub(crate) fn read(path: &Path) -> Result<String, AccessError> {
    use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound, PermissionDenied};
    fs::read_to_string(path).map_err(|error| match error.kind() {
        NotFound | NotADirectory | IsADirectory | PermissionDenied | InvalidData => {
            AccessError::bad_file(path, error)
        }
        _ => AccessError::NotNow { path: path.into(), reason: error.to_string() },
    })
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
