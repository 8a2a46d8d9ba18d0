//! A small certificate authority, which is a directory.
//!
//! `ca.pem` lists the certificates to trust, and `ca-key.pem` is the key of the first, or of a later one if a rotation
//! was interrupted. Each identity gets a directory beside them, which [`Credentials`](crate::Credentials) reads.
//!
//! Whatever changes the directory holds its lock, and reads the authority again once it has that.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, SanType,
};
use rightlink_wire::{is_host, split_list};
use time::OffsetDateTime;

use crate::certificate::{ROLE_SCHEME, check_name};
use crate::credentials::{CERTIFICATE_FILE, KEY_FILE, REVOKED_FILE, TRUSTED_FILE, read, read_names};
use crate::issued::still_working;
use crate::{AccessError, Credentials, Identity, Role};

const AUTHORITY_KEY_FILE: &str = "ca-key.pem";
/// These names begin with a dot, as no identity's can.
const AUTHORITY_REVOKED_FILE: &str = ".revoked";
/// It has a file for each name, with the certificates that still worked when the last was issued.
const ISSUED_DIR: &str = ".issued";
const LOCK_FILE: &str = ".lock";
/// The extension of a file that is about to replace another.
const DRAFT: &str = "new";
const AUTHORITY_LIFE: Duration = Duration::from_secs(20 * 365 * 24 * 60 * 60);
/// Certificates are dated back by this much, so that a machine whose clock is slow takes them too.
const CLOCK_ERROR: Duration = Duration::from_secs(24 * 60 * 60);
const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----\n";
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

pub struct Authority {
    dir: PathBuf,
    trusted: String,
    /// The one of those certificates whose key it has.
    own: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// How long an identity's certificate lasts, unless its issuer has another wish.
    pub const USUAL_LIFE: Duration = Duration::from_secs(365 * 24 * 60 * 60);

    pub fn create(dir: &Path) -> Result<Authority, AccessError> {
        let _lock = lock(dir)?;
        if dir.join(AUTHORITY_KEY_FILE).exists() {
            return Err(AccessError::BadRequest(format!("{} holds an authority already", dir.display())));
        }
        Authority::begin(dir, "")
    }

    pub fn open(dir: &Path) -> Result<Authority, AccessError> {
        let (trusted_path, key_path) = (dir.join(TRUSTED_FILE), dir.join(AUTHORITY_KEY_FILE));
        let key = KeyPair::from_pem(&read(&key_path)?).map_err(|e| AccessError::bad_file(&key_path, e))?;
        let trusted = read(&trusted_path)?;
        let own = (trusted.split_inclusive(END_OF_CERTIFICATE).find(|pem| is_certificate_of(&key, pem)))
            .ok_or_else(|| {
                AccessError::bad_file(&key_path, format!("no certificate in {TRUSTED_FILE} has this key"))
            })?
            .to_owned();
        let issuer =
            Issuer::from_ca_cert_pem(&own, key).map_err(|e| AccessError::bad_file(&trusted_path, e))?;
        Ok(Authority { dir: dir.into(), trusted, own, issuer })
    }

    /// Signs with a new key from now on. What the old ones signed is still trusted.
    pub fn rotate(self) -> Result<Authority, AccessError> {
        let (_lock, current) = self.locked()?;
        Authority::begin(&self.dir, &current.trusted)?.spread_trust()
    }

    /// Stops trusting what any key but the newest signed.
    pub fn retire_old_keys(self) -> Result<Authority, AccessError> {
        let (_lock, current) = self.locked()?;
        if current.own != self.own {
            return Err(AccessError::BadRequest(
                "another command has just rotated the key, so nothing is signed with the new one. Nothing was changed"
                    .into(),
            ));
        }
        if !current.trusted.starts_with(&self.own) {
            return Err(AccessError::BadRequest(
                "the last rotation was interrupted, and the old key still signs. Nothing was changed. Begin again \
                 with `rightlink cert rotate`"
                    .into(),
            ));
        }
        replace(&self.dir.join(TRUSTED_FILE), &self.own, PUBLIC)?;
        Authority::open(&self.dir)?.spread_trust()
    }

    /// Writes the identity's directory, or renews it, and returns it. Only a machine or a proxy has `hosts`.
    pub fn issue(
        &self,
        identity: &Identity,
        hosts: &[String],
        life: Duration,
    ) -> Result<PathBuf, AccessError> {
        let Identity { name, role } = identity;
        check_name(name).map_err(AccessError::BadRequest)?;
        let is_draft_of = |file| Path::new(file).with_extension(DRAFT) == Path::new(name);
        if is_draft_of(TRUSTED_FILE) || is_draft_of(AUTHORITY_KEY_FILE) {
            return Err(AccessError::BadRequest(format!(
                "the authority needs the name `{name}` for a file of its own"
            )));
        }
        let hosts: Vec<_> = hosts.iter().flat_map(|list| split_list(list)).map(String::from).collect();
        if let Some(host) = hosts.iter().find(|host| !is_host(host.trim_start_matches("*."))) {
            let problem = format!(
                "`{}` is not a host: write a name or an IP address, with no port",
                host.escape_debug()
            );
            return Err(AccessError::BadRequest(problem));
        }
        let hosts: Vec<_> = hosts.iter().map(|host| host.trim_matches(['[', ']']).to_owned()).collect();
        if role.serves_clients() == hosts.is_empty() {
            return Err(AccessError::BadRequest(
                "a proxy or a machine needs --host, and no other role may have it".into(),
            ));
        }
        let bad = |error: rcgen::Error| AccessError::BadRequest(format!("no certificate was made: {error}"));
        let mut params = blank(name, life);
        params.subject_alt_names = CertificateParams::new(hosts).map_err(bad)?.subject_alt_names;
        params.subject_alt_names.push(SanType::URI(format!("{ROLE_SCHEME}{role}").try_into().map_err(bad)?));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role.serves_clients() {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let ((_lock, current), key) = (self.locked()?, new_key());
        let certificate = params.signed_by(&key, &current.issuer).map_err(bad)?;
        current.note_issue(identity, &certificate.pem())?;

        let dir = self.dir.join(name);
        replace(&dir.join(TRUSTED_FILE), &current.trusted, PUBLIC)?;
        if *role == Role::Machine {
            self.copy_revoked_names(&dir)?;
        }
        replace(&dir.join(KEY_FILE), &key.serialize_pem(), SECRET)?;
        replace(&dir.join(CERTIFICATE_FILE), &certificate.pem(), PUBLIC)?;
        Ok(dir)
    }

    /// Adds a new certificate to those of its name. Fails if one of them works, and has a right that the new one lacks.
    fn note_issue(&self, Identity { name, role }: &Identity, new: &str) -> Result<(), AccessError> {
        let (record, latest) = (
            self.dir.join(ISSUED_DIR).join(format!("{name}.pem")),
            self.dir.join(name).join(CERTIFICATE_FILE),
        );
        let texts = [&record, &latest].into_iter().filter(|path| path.exists()).map(|path| read(path));
        let (texts, mut working) = (texts.collect::<Result<Vec<_>, _>>()?, BTreeSet::from([new]));
        for pem in texts.iter().flat_map(|text| text.split_inclusive(END_OF_CERTIFICATE)) {
            let Some(earlier) = still_working(pem, &self.trusted, SystemTime::now()) else { continue };
            if !role.includes(&earlier.identity.role) {
                return Err(AccessError::BadRequest(format!(
                    "`{name}` has a certificate as {} that has not expired, and would keep the rights that {role} lacks. Issue another \
                     name, and then run `rightlink cert revoke {name}`",
                    earlier.identity.role
                )));
            }
            working.insert(pem);
        }
        replace(&record, &String::from_iter(working), PUBLIC)
    }

    /// Whether the directory still holds a certificate of this name.
    pub fn has_issued(&self, name: &str) -> bool {
        self.dir.join(name).join(CERTIFICATE_FILE).exists()
    }

    /// Lists the name as revoked, or no longer, in each machine's directory. A machine that is in no cluster goes by that.
    pub fn set_revoked(&self, name: &str, is_revoked: bool) -> Result<(), AccessError> {
        let (_lock, path) = (lock(&self.dir)?, self.dir.join(AUTHORITY_REVOKED_FILE));
        let mut names = read_names(&path)?;
        _ = if is_revoked { names.insert(name.into()) } else { names.remove(name) };
        replace(&path, &names.into_iter().map(|name| name + "\n").collect::<String>(), PUBLIC)?;
        let is_machine = |dir: &&PathBuf| {
            Credentials::load(dir).is_ok_and(|holder| holder.certificate().identity.role == Role::Machine)
        };
        self.holders()?.iter().filter(is_machine).try_for_each(|dir| self.copy_revoked_names(dir))
    }

    fn copy_revoked_names(&self, holder: &Path) -> Result<(), AccessError> {
        let path = self.dir.join(AUTHORITY_REVOKED_FILE);
        if path.exists() { replace(&holder.join(REVOKED_FILE), &read(&path)?, PUBLIC) } else { Ok(()) }
    }

    /// Waits for the lock, and returns it with the authority as the last holder has left it.
    fn locked(&self) -> Result<(File, Authority), AccessError> {
        Ok((lock(&self.dir)?, Authority::open(&self.dir)?))
    }

    fn begin(dir: &Path, also_trusted: &str) -> Result<Authority, AccessError> {
        let key = new_key();
        // Some libraries find an issuer by its name alone, so each key has its own.
        let mark: String = key.public_key_raw()[1..5].iter().map(|byte| format!("{byte:02x}")).collect();
        let mut params = blank(&format!("Rightlink authority {mark}"), AUTHORITY_LIFE);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = params.self_signed(&key).expect("these parameters are sound");
        // The certificate goes first, so that whichever key a crash leaves is trusted.
        replace(&dir.join(TRUSTED_FILE), &(certificate.pem() + also_trusted), PUBLIC)?;
        replace(&dir.join(AUTHORITY_KEY_FILE), &key.serialize_pem(), SECRET)?;
        Authority::open(dir)
    }

    /// Brings each identity's copy of `ca.pem` up to date.
    fn spread_trust(self) -> Result<Authority, AccessError> {
        self.holders()?.iter().try_for_each(|dir| replace(&dir.join(TRUSTED_FILE), &self.trusted, PUBLIC))?;
        Ok(self)
    }

    fn holders(&self) -> Result<Vec<PathBuf>, AccessError> {
        let (unreadable, mut holders) = (|error| AccessError::bad_file(&self.dir, error), Vec::new());
        for entry in fs::read_dir(&self.dir).map_err(unreadable)? {
            let dir = entry.map_err(unreadable)?.path();
            if dir.is_dir() && dir.join(CERTIFICATE_FILE).try_exists().map_err(unreadable)? {
                holders.push(dir);
            }
        }
        Ok(holders)
    }
}

/// Waits until no other command is changing the directory, and keeps them out until the file is dropped.
fn lock(dir: &Path) -> Result<File, AccessError> {
    let path = dir.join(LOCK_FILE);
    let take = || -> io::Result<File> {
        fs::create_dir_all(dir)?;
        let file = File::options().append(true).create(true).mode(SECRET).open(&path)?;
        file.lock().map(|()| file)
    };
    take().map_err(|error| AccessError::Unwritten { path, reason: error.to_string() })
}

/// Not the library's default of P-384, with which a handshake costs many times as much.
fn new_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
        .expect("the operating system has a source of randomness")
}

fn is_certificate_of(key: &KeyPair, pem: &str) -> bool {
    x509_parser::pem::parse_x509_pem(pem.as_bytes()).is_ok_and(|(_, pem)| {
        pem.parse_x509().is_ok_and(|x509| *x509.public_key().subject_public_key.data == *key.public_key_raw())
    })
}

fn blank(name: &str, life: Duration) -> CertificateParams {
    let (mut params, now) = (CertificateParams::default(), OffsetDateTime::now_utc());
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    (params.not_before, params.not_after) = (now - CLOCK_ERROR, now + life);
    params
}

/// A running machine may be reading the file, so it changes in one step. A power cut keeps the order of two calls.
fn replace(path: &Path, text: &str, mode: u32) -> Result<(), AccessError> {
    let write = || -> io::Result<()> {
        let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
        fs::create_dir_all(dir)?;
        let draft = path.with_extension(DRAFT);
        let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(dir)?.sync_all()
    };
    write().map_err(|error| AccessError::Unwritten { path: path.into(), reason: error.to_string() })
}
