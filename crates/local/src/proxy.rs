//! A `rightlink proxy` process in front of a local cluster. Unlike a node, it ends with the program that started it.

use std::fmt::Display;
use std::fs::File;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::process::{self, Signal};
use crate::{LocalCluster, LocalError};

/// One proxy on a port of loopback. Dropping it kills the process.
#[derive(Debug)]
pub struct LocalProxy {
    address: String,
    command: Command,
    log_path: PathBuf,
    child: Option<Child>,
}

impl LocalProxy {
    /// Starts a proxy that knows all of the cluster's nodes, and returns without waiting for it to serve. `tls` is
    /// the directory of its certificate, which a secure cluster needs.
    pub fn start(
        cluster: &LocalCluster,
        id: impl Display,
        binary: &Path,
        port: u16,
        tls: Option<&Path>,
    ) -> Result<LocalProxy, LocalError> {
        let address = format!("{}:{port}", Ipv4Addr::LOCALHOST);
        let mut command = Command::new(binary);
        command.args([
            "proxy",
            "--listen",
            &address,
            "--cluster",
            &format!("{id}@{}", cluster.addresses().join(",")),
        ]);
        command.env("RIGHTLINK_TLS", tls.unwrap_or(Path::new(""))).env("RIGHTLINK_IO_THREADS", "1");
        command.env("RIGHTLINK_TRIAL", "true");
        let log_path = cluster.log_path(0).with_file_name(format!("proxy-{port}.log"));
        let mut proxy = LocalProxy { address, command, log_path, child: None };
        proxy.restart().map(|()| proxy)
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Returns all that its processes have logged.
    pub fn log(&self) -> String {
        std::fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    /// Kills the process, if it runs, and starts another.
    pub fn restart(&mut self) -> Result<(), LocalError> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.map_err(LocalError::io("open", &self.log_path))?;
        let child = self.command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        self.child = Some(child.map_err(LocalError::io("run", Path::new(self.command.get_program())))?);
        Ok(())
    }

    /// Whether a process was started and has not ended.
    pub fn is_running(&mut self) -> bool {
        self.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Returns whether the process was there to receive it.
    pub fn signal(&mut self, signal: Signal) -> bool {
        // Once the process has been waited for, its number may be a stranger's.
        self.is_running() && self.child.as_ref().is_some_and(|child| process::send(child.id(), signal))
    }

    /// Returns once the process is gone, and its port is free.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // These fail only if it has ended already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for LocalProxy {
    fn drop(&mut self) {
        self.kill();
    }
}
