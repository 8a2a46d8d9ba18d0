//! What can go wrong with local processes.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    #[error(transparent)]
    Certificates(#[from] rightlink_access::AccessError),
    #[error("{0} holds no local cluster. Make one with `rightlink local up --dir {0} --nodes 3`.")]
    NoCluster(PathBuf),
    #[error("{0} already holds a local cluster. Nothing was changed.")]
    Exists(PathBuf),
    #[error("node {0} would need a port outside 1 to 65535. Nothing was started. Choose another base port.")]
    NoSuchPort(usize),
    #[error(
        "node {node} cannot listen on {address}: {source}. Nothing was started. Free the port, or choose others."
    )]
    PortInUse { node: usize, address: String, source: io::Error },
    #[error("no run of {0} ports is free")]
    NoFreePorts(u16),
    #[error("node {node} exited. The end of {log}:\n{last_words}")]
    Exited { node: usize, log: PathBuf, last_words: String },
    #[error("node {node} (process {pid}) is still there after SIGKILL. Its disk may be hung.")]
    Undying { node: usize, pid: u32 },
    #[error("cannot {doing} {path}: {source}")]
    Io { doing: &'static str, path: PathBuf, source: io::Error },
}

impl LocalError {
    pub(crate) fn io<E: Into<io::Error>>(doing: &'static str, path: &Path) -> impl FnOnce(E) -> LocalError {
        move |source| LocalError::Io { doing, path: path.into(), source: source.into() }
    }
}
