//! A backup's files in S3, or in a store that speaks its protocol. The usual `AWS_` variables say where it is and who we are.

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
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

/// The callers are threads that may block, some of them inside runtimes of their own.
static RUNTIME: LazyLock<io::Result<Runtime>> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(4).enable_all().build());

pub struct Bucket {
    url: String,
    client: AmazonS3,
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
        let retry = RetryConfig { max_retries: 20, retry_timeout: PATIENCE, ..RetryConfig::default() };
        let settings = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
        if WAYS_IN.iter().all(|way| settings.get_config_value(way).is_none()) {
            return Err(unusable(
                &"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or see docs/operations.md for other credentials",
            ));
        }
        // It fails only if a provider is installed already.
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, as docs/security.md says")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let client = settings.build().map_err(|error| unusable(&error))?;
        let prefix = Path::parse(prefix).map_err(|error| unusable(&error))?;
        Ok(Bucket { url: url.trim_end_matches('/').into(), client, prefix })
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
        let answer =
            futures::executor::block_on(runtime.spawn(request(self.client.clone(), self.path_of(name))))?;
        answer.map_err(|error| match error {
            object_store::Error::NotFound { .. } => io::Error::new(io::ErrorKind::NotFound, error),
            object_store::Error::AlreadyExists { .. } => io::Error::new(io::ErrorKind::AlreadyExists, error),
            error => io::Error::other(error),
        })
    }

    fn path_of(&self, name: &str) -> Path {
        if name.is_empty() { self.prefix.clone() } else { self.prefix.clone().join(name) }
    }
}

impl Store for Bucket {
    fn show(&self, name: &str) -> String {
        format!("{}/{name}", self.url).trim_end_matches('/').into()
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.call(name, async |client, path| Ok(client.get(&path).await?.bytes().await?.into()))
    }

    fn write(&self, name: &str, bytes: Vec<u8>, clash: Clash) -> io::Result<()> {
        let mode = if clash == Clash::Fail { PutMode::Create } else { PutMode::Overwrite };
        self.call(name, move |client, path| async move {
            client.put_opts(&path, bytes.into(), mode.into()).await.map(drop)
        })
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call(name, async |client, path| client.delete(&path).await)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let listing = self.call("", async |client, path| client.list_with_delimiter(Some(&path)).await)?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        Ok(paths
            .filter(|path| *path != self.prefix)
            .filter_map(|path| path.filename().map(str::to_owned))
            .collect())
    }

    fn inner(&self, name: &str) -> Arc<dyn Store> {
        Arc::new(Bucket { url: self.show(name), client: self.client.clone(), prefix: self.path_of(name) })
    }

    fn make(&self) -> io::Result<()> {
        Ok(())
    }

    fn lock(&self) -> io::Result<bool> {
        Ok(false)
    }
}
