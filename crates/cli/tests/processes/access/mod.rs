//! Attacks on a cluster with TLS, by callers who skip every courtesy of the real clients.

mod add_only;
mod atomic;
mod audit;
mod changes;
mod deadlines;
mod erasing;
mod floods;
mod forging_proxy;
mod frames;
mod intruder;
mod long_lists;
mod neighbours;
mod own_authority;
mod proxies;
mod renewal;
mod restores;
mod revocation;
mod roles;
mod successors;
mod tables;

use std::path::PathBuf;

use bytes::Bytes;
use rightlink_protocol::admin::AdminRequest;
use rightlink_protocol::codec;
use rightlink_wire::{Op, Scan, Write};

use crate::support::Cluster;

/// Runs `rightlink cert` on the cluster's authority.
fn cert(cluster: &Cluster, words: &str) -> String {
    cluster.run(&format!("cert {words} --dir {}", cluster.local.authority_dir().display())).succeeds()
}

fn issue(cluster: &Cluster, name: &str, role: &str) -> PathBuf {
    cert(cluster, &format!("issue {name} --role {role}")).trim().into()
}

fn log_of(cluster: &Cluster, node: usize) -> String {
    std::fs::read_to_string(cluster.local.log_path(node)).unwrap()
}

fn start_of(depot: u32) -> Bytes {
    depot.to_be_bytes().to_vec().into()
}

fn get(key: &Bytes) -> Op {
    Op::Get { key: key.clone() }
}

fn put(key: &Bytes, value: impl Into<Bytes>) -> Op {
    Op::Write { id: None, write: Write::Put { key: key.clone(), value: value.into() } }
}

fn scan(from: Bytes, to: Option<Bytes>, reverse: bool) -> Op {
    Op::Scan(Scan { from, to, reverse, max_rows: 0, max_bytes: 0 })
}

fn admin(request: &AdminRequest) -> Op {
    Op::Admin(codec::encode(request).into())
}
