//! The shape of a local cluster, which its directory remembers.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{LocalError, ports};

pub(crate) const SETTINGS_FILE: &str = "local.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// The founders. Nodes with higher numbers may join later.
    pub nodes: usize,
    pub base_port: u16,
    pub leaf_records: Option<u32>,
    pub fanout: Option<u32>,
    pub cache_mb: Option<u64>,
    pub shards: Option<u16>,
    /// With TLS, under an authority of its own.
    #[serde(default)]
    pub secure: bool,
    /// An absolute path. Node I keeps its watermark in the subdirectory `node-I`. By default it is `watermarks`
    /// in the cluster's directory.
    pub watermark_dir: Option<PathBuf>,
    /// The nodes are started with `--trust-watermark`.
    #[serde(default)]
    pub trust_watermarks: bool,
}

impl Settings {
    /// Fails if the directory holds a cluster already.
    pub(crate) fn record_in(&self, dir: &Path) -> Result<(), LocalError> {
        fs::create_dir_all(dir).map_err(LocalError::io("create", dir))?;
        let path = dir.join(SETTINGS_FILE);
        let file = File::create_new(&path).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => LocalError::Exists(dir.into()),
            _ => LocalError::io("create", &path)(error),
        })?;
        serde_json::to_writer_pretty(&file, self).map_err(LocalError::io("write", &path))?;
        file.sync_all().map_err(LocalError::io("sync", &path))
    }

    pub(crate) fn read_from(dir: &Path) -> Result<Settings, LocalError> {
        let path = dir.join(SETTINGS_FILE);
        let text = fs::read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => LocalError::NoCluster(dir.into()),
            _ => LocalError::io("read", &path)(error),
        })?;
        serde_json::from_slice(&text).map_err(LocalError::io("understand", &path))
    }

    pub(crate) fn address(&self, ip: Ipv4Addr, node: usize) -> String {
        format!("{ip}:{}", usize::from(self.base_port) + node)
    }

    pub(crate) fn require_free_port(&self, node: usize) -> Result<(), LocalError> {
        let port = u16::try_from(node).ok().and_then(|node| self.base_port.checked_add(node));
        let port = port.filter(|&port| port != 0).ok_or(LocalError::NoSuchPort(node))?;
        ports::is_free(port).map_err(|source| LocalError::PortInUse {
            node,
            address: self.address(Ipv4Addr::LOCALHOST, node),
            source,
        })
    }
}
