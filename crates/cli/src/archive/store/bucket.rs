//! A backup's files in S3, or in a store that speaks its protocol. The usual `AWS_` variables say where it is and who we are.

use std::io;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};

use super::{Clash, Store};
use crate::failure::{Exit, Result};

/// Without one of these, the library would ask a cloud's metadata service, and fail only after minutes elsewhere.
const WAYS_IN: [AmazonS3ConfigKey; 5] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
];
/// How long a failing request is repeated.
const PATIENCE: Duration = Duration::from_secs(60);
/// A request is given up if nothing of its answer arrives for this long.
const SILENCE: Duration = Duration::from_secs(30);
/// The library does not tell how far an upload has got, so each is also given the time that it takes at this rate.
const LEAST_BYTES_A_SECOND: u64 = 8 << 10;
/// How often a request is sent that the library gives up at once. It does so with a conditional write that meets another or whose
/// connection breaks, and with a delete or a listing whose answer is cut short.
const ATTEMPTS: u32 = 5;
const PAUSE: Duration = Duration::from_millis(200);

/// The callers are threads that may block, some of them inside runtimes of their own.
static RUNTIME: LazyLock<io::Result<Runtime>> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(4).enable_all().build());

pub struct Bucket {
    url: String,
    client: AmazonS3,
    /// It waits for any time, since no answer comes while a file is on its way.
    uploader: AmazonS3,
    prefix: Path,
}

impl Bucket {
    pub fn open(url: &str) -> Result<Bucket> {
        let unusable =
            |problem: &dyn std::fmt::Display| Exit::BadInput.because(format!("cannot use {url}: {problem}."));
        let place = &url["s3://".len()..];
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        if bucket.is_empty() {
            return Err(unusable(&"it names no bucket"));
        }
        if !is_url(&format!("https://store/{bucket}")) {
            return Err(unusable(&"a bucket's name has no blank or line end"));
        }
        let retry = RetryConfig { max_retries: 1000, retry_timeout: PATIENCE, ..RetryConfig::default() };
        let settings = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        // A bucket with Object Lock refuses an upload that has no checksum.
        let checksum =
            settings.get_config_value(&AmazonS3ConfigKey::Checksum).unwrap_or_else(|| "sha256".into());
        let settings = settings.with_config(AmazonS3ConfigKey::Checksum, checksum);
        check_variables(&settings).map_err(|problem| unusable(&problem))?;
        if WAYS_IN.iter().all(|way| settings.get_config_value(way).is_none()) {
            return Err(unusable(
                &"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or see docs/operations.md for other credentials",
            ));
        }
        // It fails only if a provider is installed already.
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, as docs/security.md says")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let [whole, silence] =
            [ClientConfigKey::Timeout, ClientConfigKey::ReadTimeout].map(AmazonS3ConfigKey::Client);
        let settings =
            settings.with_config(whole, std::env::var("AWS_TIMEOUT").unwrap_or_else(|_| "1day".into()));
        let uploader = settings.clone().build().map_err(|error| unusable(&error))?;
        let limit = settings
            .get_config_value(&silence)
            .unwrap_or_else(|| humantime::format_duration(SILENCE).to_string());
        let client = settings.with_config(silence, limit).build().map_err(|error| unusable(&error))?;
        let prefix = Path::parse(prefix).map_err(|error| unusable(&error))?;
        Ok(Bucket { url: url.trim_end_matches('/').into(), client, uploader, prefix })
    }

    /// Makes one request about the file of this name, and waits for it.
    fn call<T: Send + 'static, F>(
        &self,
        name: &str,
        request: impl FnOnce(AmazonS3, Path) -> F,
    ) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let runtime =
            RUNTIME.as_ref().map_err(|error| io::Error::other(format!("cannot start a thread: {error}")))?;
        // Tokio's own futures must not be awaited here: they yield to the caller's runtime, which this call blocks.
        let (sender, answer) = mpsc::channel();
        let request = request(self.client.clone(), self.path_of(name));
        runtime.spawn(async move { sender.send(request.await) });
        answer.recv().map_err(io::Error::other)?.map_err(|error| match error {
            object_store::Error::NotFound { .. } => io::Error::new(io::ErrorKind::NotFound, error),
            object_store::Error::AlreadyExists { .. } => io::Error::new(io::ErrorKind::AlreadyExists, error),
            error => io::Error::other(error),
        })
    }

    fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> io::Result<()> {
        let limit = SILENCE + Duration::from_secs(bytes.len() as u64 / LEAST_BYTES_A_SECOND);
        let uploader = self.uploader.clone();
        let put = move |_, path| async move {
            tokio::time::timeout(limit, uploader.put_opts(&path, bytes.into(), mode.into()))
                .await
                .ok()
                .transpose()
        };
        let is_late =
            || io::Error::other(format!("no answer came within {}", humantime::format_duration(limit)));
        self.call(name, put)?.map(drop).ok_or_else(is_late)
    }

    /// Fails with [`io::ErrorKind::AlreadyExists`] only if the file does. The library also says so of a conflict that stored nothing.
    fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.put(name, bytes, PutMode::Create).map_err(|error| {
            let is_absent = || self.read(name).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            if error.kind() == io::ErrorKind::AlreadyExists && is_absent() {
                io::Error::other(error)
            } else {
                error
            }
        })
    }

    fn path_of(&self, name: &str) -> Path {
        if name.is_empty() { self.prefix.clone() } else { self.prefix.clone().join(name) }
    }
}

/// Makes up to [`ATTEMPTS`] of a request, until one has a definite answer.
fn repeat<T>(request: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    for attempt in 1..ATTEMPTS {
        match request() {
            Err(error) if error.kind() == io::ErrorKind::Other && began.elapsed() < PATIENCE => {
                std::thread::sleep(PAUSE * attempt)
            }
            done => return done,
        }
    }
    request()
}

/// Names a variable that cannot be put into a request. The library would panic at it.
fn check_variables(settings: &AmazonS3Builder) -> std::result::Result<(), String> {
    use AmazonS3ConfigKey::*;
    let forbids_http =
        settings.get_config_value(&Client(ClientConfigKey::AllowHttp)).is_none_or(|is| is == "false");
    for (name, value) in std::env::vars_os() {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        let Some(key) = name.to_ascii_lowercase().parse().ok().filter(|_| name.starts_with("AWS_")) else {
            continue;
        };
        let is_one_word = value.bytes().all(|byte| byte.is_ascii_graphic());
        let problem = match key {
            Endpoint | S3Endpoint | StsEndpoint | MetadataEndpoint | ContainerCredentialsFullUri
                if !is_url(&value) =>
            {
                "must be a URL such as https://store.example:9000, with no blank or line end"
            }
            Endpoint | S3Endpoint if value.starts_with("http:") && forbids_http => {
                "has no TLS, which takes AWS_ALLOW_HTTP=true"
            }
            Region | DefaultRegion if !is_plain_name(&value) => {
                "must be a name such as us-east-1, with no blank or line end"
            }
            AccessKeyId | Token | ContainerCredentialsRelativeUri if !is_one_word => {
                "has a blank, a line end or a character that is not ASCII"
            }
            SecretAccessKey if value.contains(char::is_control) => {
                "has a line end or another control character"
            }
            _ => continue,
        };
        return Err(format!("{name} {problem}"));
    }
    Ok(())
}

/// The library parses an address in both these ways.
fn is_url(text: &str) -> bool {
    text.parse::<http::Uri>().is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
        && text.parse::<reqwest::Url>().is_ok()
}

fn is_plain_name(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
}

impl Store for Bucket {
    fn show(&self, name: &str) -> String {
        format!("{}/{name}", self.url).trim_end_matches('/').into()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.call(name, async |client, path| Ok(client.get(&path).await?.bytes().await?.into()))
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        let bytes = Bytes::from(bytes);
        match clash {
            Clash::Replace => self.put(name, bytes, PutMode::Overwrite),
            Clash::Fail => repeat(|| self.create(name, bytes.clone())),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        repeat(|| self.call(name, async |client, path| client.delete(&path).await))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let listing =
            repeat(|| self.call("", async |client, path| client.list_with_delimiter(Some(&path)).await))?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        Ok(paths
            .filter(|path| *path != self.prefix)
            .filter_map(|path| path.filename().map(str::to_owned))
            .collect())
    }

    fn inner(&self, name: &str) -> Arc<dyn Store> {
        let (client, uploader) = (self.client.clone(), self.uploader.clone());
        Arc::new(Bucket { url: self.show(name), client, uploader, prefix: self.path_of(name) })
    }
}
