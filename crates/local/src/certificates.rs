//! The authority of a secure local cluster, and the certificates of its nodes and its admin.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use rightlink_access::{Authority, Identity, Role};

use crate::LocalError;

const ADMIN: &str = "admin";

#[derive(Debug)]
pub(crate) struct Certificates {
    pub dir: PathBuf,
}

impl Certificates {
    pub fn of(cluster_dir: &Path) -> Certificates {
        Certificates { dir: cluster_dir.join("certs") }
    }

    /// Whatever was there before would be taken for ours, and deleted with the cluster.
    pub fn require_none(&self) -> Result<(), LocalError> {
        if self.dir.exists() {
            return Err(LocalError::io("create", &self.dir)(io::Error::from(ErrorKind::AlreadyExists)));
        }
        Ok(())
    }

    pub fn create(&self) -> Result<(), LocalError> {
        let admin = Identity { name: ADMIN.into(), role: Role::Admin };
        Authority::create(&self.dir)?.issue(&admin, &[], Authority::USUAL_LIFE)?;
        Ok(())
    }

    pub fn admin(&self) -> PathBuf {
        self.dir.join(ADMIN)
    }

    /// Issues the node's certificate, unless it has one.
    pub fn of_node(&self, node: usize, ip: Ipv4Addr) -> Result<PathBuf, LocalError> {
        let machine = Identity { name: format!("node-{node}"), role: Role::Machine };
        let dir = self.dir.join(&machine.name);
        if !dir.exists() {
            let hosts = [ip.to_string(), "localhost".into()];
            Authority::open(&self.dir)?.issue(&machine, &hosts, Authority::USUAL_LIFE)?;
        }
        Ok(dir)
    }
}
